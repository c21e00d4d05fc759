package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const (
	slotCount   = 4096
	slotSize    = 64 // divides a disk sector, so a slot is written atomically
	slotVersion = 1
)

var (
	slotChecksumTable = crc32.MakeTable(crc32.Castagnoli)
	errCorruptSlot    = errors.New("signing record slot has a wrong checksum")
)

// signingRecord enforces one signed header per height in constant space. Height
// h uses slot h mod slotCount, and a slot's height never decreases. A height
// whose slot holds a higher one is refused, so overwriting a slot is safe.
type signingRecord struct {
	path string

	lock  sync.Mutex
	slots [slotCount]shardstore.Key // Height 0 means empty
	// isFileDurable means that the file and its directory entry were fsynced
	// by this process, and that no write has failed since.
	isFileDurable bool
}

// openSigningRecord loads the file at path, if it exists. A corrupt slot counts
// as empty: it is the case of an old disk, which voter.claimHeader handles.
func openSigningRecord(path string, logger *slog.Logger) (*signingRecord, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read signing record: %w", err)
	}
	record := &signingRecord{path: path}
	corruptCount := 0
	for slotIndex := range min(len(data)/slotSize, slotCount) {
		record.slots[slotIndex], err = decodeSlot([slotSize]byte(data[slotIndex*slotSize:]))
		if errors.Is(err, errCorruptSlot) {
			corruptCount++
		} else if err != nil {
			return nil, fmt.Errorf("signing record %s, slot %d: %w", path, slotIndex, err)
		}
	}
	if corruptCount > 0 {
		logger.Warn("ignoring corrupt slots of the signing record", "path", path, "slot_count", corruptCount)
	}
	return record, nil
}

func encodeSlot(key shardstore.Key) (slot [slotSize]byte) {
	if key.Height == 0 {
		return slot
	}
	slot[0] = slotVersion
	binary.BigEndian.PutUint64(slot[1:], key.Height)
	copy(slot[9:], key.Hash[:])
	body := slot[:slotSize-crc32.Size]
	binary.BigEndian.PutUint32(slot[len(body):], crc32.Checksum(body, slotChecksumTable))
	return slot
}

func decodeSlot(slot [slotSize]byte) (shardstore.Key, error) {
	if slot == [slotSize]byte{} {
		return shardstore.Key{}, nil
	}
	body := slot[:slotSize-crc32.Size]
	if crc32.Checksum(body, slotChecksumTable) != binary.BigEndian.Uint32(slot[len(body):]) {
		return shardstore.Key{}, errCorruptSlot
	}
	reader := wire.NewReader(body)
	reader.ExpectVersion(slotVersion)
	key := shardstore.Key{Height: reader.ReadUint64(), Hash: reader.ReadHash()}
	return key, reader.Err()
}

// hasClaim reports whether key's height is claimed for key's header.
func (r *signingRecord) hasClaim(key shardstore.Key) bool {
	r.lock.Lock()
	defer r.lock.Unlock()
	return r.slots[key.Height%slotCount] == key
}

// claimHeight reserves key's height for key's header in memory, and reports
// whether the header may be signed once persistClaim has succeeded.
func (r *signingRecord) claimHeight(key shardstore.Key) bool {
	r.lock.Lock()
	defer r.lock.Unlock()
	slot := &r.slots[key.Height%slotCount]
	if slot.Height < key.Height {
		*slot = key
	}
	return *slot == key
}

func (r *signingRecord) listClaims() (keys []shardstore.Key) {
	r.lock.Lock()
	defer r.lock.Unlock()
	for _, key := range &r.slots {
		if key.Height != 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// persistClaim makes the slot of height durable.
func (r *signingRecord) persistClaim(height uint64) error {
	return r.persistSlots(int(height%slotCount), 1)
}

// persistAll makes every slot durable.
func (r *signingRecord) persistAll() error { return r.persistSlots(0, slotCount) }

// persistSlots opens the file by path, so that a file that was deleted while
// the node runs is written again in full.
func (r *signingRecord) persistSlots(firstIndex, count int) error {
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("open signing record: %w", err)
	}
	isRewritten, err := r.writeSlots(file, firstIndex, count)
	var directories []string
	if isRewritten {
		directories = []string{filepath.Dir(r.path)}
	}
	err = errors.Join(err, atomicfile.SyncFile(file, directories...), file.Close())

	r.lock.Lock()
	defer r.lock.Unlock()
	r.isFileDurable = err == nil && (r.isFileDurable || isRewritten)
	if err != nil {
		return fmt.Errorf("write signing record: %w", err)
	}
	return nil
}

// writeSlots holds the lock while it writes, so that an older state never overwrites a newer one.
func (r *signingRecord) writeSlots(file *os.File, firstIndex, count int) (isRewritten bool, err error) {
	r.lock.Lock()
	defer r.lock.Unlock()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	if isRewritten = !r.isFileDurable || info.Size() < slotCount*slotSize; isRewritten {
		firstIndex, count, r.isFileDurable = 0, slotCount, false
	}
	data := make([]byte, 0, count*slotSize)
	for _, key := range r.slots[firstIndex : firstIndex+count] {
		slot := encodeSlot(key)
		data = append(data, slot[:]...)
	}
	_, err = file.WriteAt(data, int64(firstIndex*slotSize))
	return isRewritten, err
}
