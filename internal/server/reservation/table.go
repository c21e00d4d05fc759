package reservation

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
)

const (
	fileName         = "reservations-v1"
	copyFileName     = "copied-reservations-v1"
	deliveryFileName = "deliveries-v1"
	// slotCount covers the producer's 4,096 receipts and 1,024 further keys.
	slotCount = 5120
	// MaxRecordCount is the number of records in a full Table.
	MaxRecordCount = slotCount
	// slotSize divides a disk sector, so a power loss tears no slot.
	slotSize = 256
)

// Table is a file with the slotCount records of the greatest heights. It is safe for concurrent use.
type Table struct {
	path              string
	isDirectorySynced atomic.Bool
	// keepsUnwritten makes the table list records that WriteRecords failed to write.
	keepsUnwritten bool
	changeCount    atomic.Uint64

	mutex sync.Mutex
	slots []Record // Height is 0 in a corrupt slot
}

// OpenTable loads the table in dataDirectory. It skips what it cannot read, which is as safe as an old disk.
func OpenTable(dataDirectory string, logger *slog.Logger) *Table {
	return loadTable(&Table{path: filepath.Join(dataDirectory, fileName)}, logger)
}

// OpenDeliveryTable is OpenTable for the delivered records that the producer has stored on a witness quorum.
func OpenDeliveryTable(dataDirectory string, logger *slog.Logger) *Table {
	return loadTable(&Table{path: filepath.Join(dataDirectory, deliveryFileName), keepsUnwritten: true}, logger)
}

func openCopyTable(dataDirectory string, logger *slog.Logger) *Table {
	return loadTable(&Table{path: filepath.Join(dataDirectory, copyFileName), keepsUnwritten: true}, logger)
}

func loadTable(t *Table, logger *slog.Logger) *Table {
	content, err := os.ReadFile(t.path)
	for slot := range slices.Chunk(content[:min(len(content), slotCount*slotSize)], slotSize) {
		reader := wire.NewCheckedReader(slot[:min(len(slot), recordSize+wire.ChecksumSize)])
		record := readRecord(reader)
		if slotErr := reader.Finish(); slotErr != nil {
			record, err = Record{}, slotErr
		}
		t.slots = append(t.slots, record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring unreadable reservations", "path", t.path, "error", err)
	}
	return t
}

func compareHeights(left, right Record) int { return cmp.Compare(left.Height, right.Height) }

// ListRecords returns the records from firstHeight on, in ascending order of height.
func (t *Table) ListRecords(firstHeight uint64) (records []Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, record := range t.slots {
		if record.Height >= max(firstHeight, 1) {
			records = append(records, record)
		}
	}
	slices.SortStableFunc(records, compareHeights)
	return records
}

// WriteRecords adds records, which are durable after SyncFile.
func (t *Table) WriteRecords(records []Record) error { return t.writeSlots(records, false) }

// writeSlots implements WriteRecords. With rewritesUndelivered, it writes a known undelivered
// record again unchanged, so that success shows that its slot can take the delivered one.
func (t *Table) writeSlots(records []Record, rewritesUndelivered bool) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file, err := os.OpenFile(t.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		defer func() { err = errors.Join(err, file.Close()) }()
	}
	for _, record := range records {
		index, isNeeded := t.selectSlotLocked(record)
		if !isNeeded {
			if !rewritesUndelivered || t.slots[index].IsDelivered || t.slots[index].Hash != record.Hash {
				continue
			}
			record = t.slots[index]
		}
		if err == nil {
			_, err = file.WriteAt(wire.AppendChecksum(record.appendTo(nil)), int64(index*slotSize))
		}
		if err != nil && !t.keepsUnwritten {
			return err
		}
		if index == len(t.slots) {
			t.slots = append(t.slots, Record{})
		}
		t.slots[index] = record
		t.changeCount.Add(1)
	}
	return err
}

func (t *Table) selectSlotLocked(record Record) (index int, isNeeded bool) {
	lowestIndex := 0
	for index := range t.slots {
		stored := &t.slots[index]
		if stored.Height == record.Height && stored.Hash == record.Hash && stored.KeyDigest == record.KeyDigest {
			return index, record.supersedesRecord(*stored)
		}
		if stored.Height < t.slots[lowestIndex].Height {
			lowestIndex = index
		}
	}
	if len(t.slots) < slotCount {
		return len(t.slots), true
	}
	return lowestIndex, t.slots[lowestIndex].Height < record.Height
}

// SyncFile makes the written records durable.
func (t *Table) SyncFile() error {
	file, err := os.OpenFile(t.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	var directories []string
	if !t.isDirectorySynced.Load() {
		directories = []string{filepath.Dir(t.path)}
	}
	if err := errors.Join(atomicfile.SyncFile(file, directories...), file.Close()); err != nil {
		return err
	}
	t.isDirectorySynced.Store(true)
	return nil
}
