package shardstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	fileMagic     = "DASS"
	formatVersion = 1
	// metadataSize is one disk sector, so an in-place update is atomic.
	metadataSize = 512
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// errUnsupportedVersion marks an intact file of another release, which is never discarded as corrupt.
	errUnsupportedVersion = errors.New("unsupported shard file version")
)

// metadata is the first sector of a block file. The root list follows it, and
// then the slots, each of which holds one shard.
type metadata struct {
	header           header.Header
	writeTime        time.Time
	rootListChecksum uint32
	shards           [square.ShardCount]shardEntry
}

type shardEntry struct {
	slot     uint8 // 1-based; 0 means that the shard is absent
	checksum uint32
}

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func (m *metadata) getShardOffset(shardIndex int) int64 {
	geometry := m.header.Commitment.Geometry()
	return int64(metadataSize + geometry.RootListSize() + int(m.shards[shardIndex].slot-1)*geometry.ShardSize())
}

func (m *metadata) hasShard(shardIndex int) bool {
	return shardIndex >= 0 && shardIndex < square.ShardCount && m.shards[shardIndex].slot != 0
}

// allocateSlot assigns the lowest free slot to shardIndex unless it has one.
func (m *metadata) allocateSlot(shardIndex int) {
	for slot := uint8(1); !m.hasShard(shardIndex); slot++ {
		if !slices.ContainsFunc(m.shards[:], func(entry shardEntry) bool { return entry.slot == slot }) {
			m.shards[shardIndex].slot = slot
		}
	}
}

func (m *metadata) encode() []byte {
	data := append(make([]byte, 0, metadataSize), fileMagic...)
	data = m.header.Append(append(data, formatVersion))
	data = binary.BigEndian.AppendUint64(data, uint64(m.writeTime.UnixNano()))
	data = binary.BigEndian.AppendUint32(data, m.rootListChecksum)
	for _, entry := range m.shards {
		data = binary.BigEndian.AppendUint32(append(data, entry.slot), entry.checksum)
	}
	data = data[:metadataSize-crc32.Size]
	return binary.BigEndian.AppendUint32(data, computeChecksum(data))
}

func decodeMetadata(sector *[metadataSize]byte) (*metadata, error) {
	body := sector[:metadataSize-crc32.Size]
	if err := verifyChecksum("metadata", body, binary.BigEndian.Uint32(sector[len(body):])); err != nil {
		return nil, err
	}
	reader := wire.NewReader(body)
	if magic := reader.ReadBytes(len(fileMagic)); string(magic) != fileMagic {
		return nil, fmt.Errorf("%w: magic %q, expected %q", ErrCorrupt, magic, fileMagic)
	}
	if version := reader.ReadUint8(); version != formatVersion {
		return nil, fmt.Errorf("%w %d, expected %d", errUnsupportedVersion, version, formatVersion)
	}
	m := &metadata{
		header:           header.Read(reader),
		writeTime:        time.Unix(0, int64(reader.ReadUint64())),
		rootListChecksum: reader.ReadUint32(),
	}
	for shardIndex := range m.shards {
		m.shards[shardIndex] = shardEntry{slot: reader.ReadUint8(), checksum: reader.ReadUint32()}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return m, nil
}

func verifyChecksum(section string, data []byte, expected uint32) error {
	if actual := computeChecksum(data); actual != expected {
		return fmt.Errorf("%w: %s checksum %08x, expected %08x", ErrCorrupt, section, actual, expected)
	}
	return nil
}
