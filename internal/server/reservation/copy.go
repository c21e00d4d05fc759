package reservation

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	fingerprintSize    = 8
	maxCopyRequestSize = 1 + 1 + 8 + 4 + slotCount*fingerprintSize
	copyTimeout        = 10 * time.Second
	// A request beyond the first copySlotCount waits up to copyHedgeDelay for their
	// results, so that an empty disk does not download the same records from every peer.
	copySlotCount  = 4
	copyHedgeDelay = 300 * time.Millisecond
)

var errNotCurrent = errors.New("the server has not copied the reservations of a start quorum")

func (r Record) getFingerprint() uint64 { return binary.BigEndian.Uint64(r.Signature[:]) }

// recordSet has one record for each height, hash and key, as a Table does.
type recordSet map[Record]Record

// addRecord reports whether record is new, or supersedes a stored one.
func (s recordSet) addRecord(record Record) (isAdded bool) {
	identity := Record{Height: record.Height, Hash: record.Hash, KeyDigest: record.KeyDigest}
	if stored, found := s[identity]; found && !record.supersedesRecord(stored) {
		return false
	}
	s[identity] = record
	return true
}

func newRecordSet(records []Record) recordSet {
	set := make(recordSet, len(records))
	for _, record := range records {
		set.addRecord(record)
	}
	return set
}

// snapshot is immutable. It saves a start, which has one request per peer, from merging the tables each time.
type snapshot struct {
	changeCount  uint64
	records      []Record // the result of server.listRecords(0)
	fingerprints []uint64 // in ascending order
}

// getFirstNeededHeight returns the lowest height at which a new record would not be evicted at once.
func (s *snapshot) getFirstNeededHeight() uint64 {
	if len(s.records) < slotCount {
		return 1
	}
	return s.records[0].Height + 1
}

func (s *server) getSnapshot() *snapshot {
	changeCount := s.table.changeCount.Load() + s.copies.changeCount.Load()
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if s.snapshot == nil || s.snapshot.changeCount < changeCount {
		s.snapshot = &snapshot{changeCount: changeCount, records: s.listRecords(0)}
		for _, record := range s.snapshot.records {
			s.snapshot.fingerprints = append(s.snapshot.fingerprints, record.getFingerprint())
		}
		slices.Sort(s.snapshot.fingerprints)
	}
	return s.snapshot
}

func (s *server) serveCopy(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(formatVersion)
	mustBeCurrent, firstHeight := reader.ReadBool(), reader.ReadUint64()
	fingerprints := wire.ReadList(reader, fingerprintSize, (*wire.Reader).ReadUint64)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if mustBeCurrent && !s.isCurrent() {
		return nil, errNotCurrent
	}
	slices.Sort(fingerprints)
	var missing []Record
	for _, record := range s.getSnapshot().records {
		if _, found := slices.BinarySearch(fingerprints, record.getFingerprint()); !found && record.Height >= firstHeight {
			missing = append(missing, record)
		}
	}
	return encodeRecords(missing), nil
}

// ServeCopies lets servers copy the records of the producer's table, and additional ones.
func ServeCopies(mesh transport.Mesh, table *Table, additional []Record) {
	s := &server{table: table, copies: &Table{slots: additional}, isCurrent: func() bool { return false }}
	mesh.HandleRequest(KindCopy, transport.RequestOptions{MaxSize: maxCopyRequestSize}, s.serveCopy)
}

// Copier adds the records of peers to those that a server lists. It is safe for concurrent use.
type Copier struct {
	server    *server
	requester transport.Requester
	network   *roster.Network
	slots     chan struct{}
	// mutex lets only one of several concurrent replies verify a record.
	mutex sync.Mutex
}

// GetHighestHeight returns the greatest height that the server lists, or 0.
func (c *Copier) GetHighestHeight() uint64 {
	if records := c.server.getSnapshot().records; len(records) > 0 {
		return records[len(records)-1].Height
	}
	return 0
}

// CopyRecords returns nil once this server lists the records of peer. With
// mustBeCurrent, it fails unless peer is current when it answers.
func (c *Copier) CopyRecords(ctx context.Context, peer roster.NodeID, mustBeCurrent bool) error {
	select {
	case c.slots <- struct{}{}:
		defer func() { <-c.slots }()
	case <-time.After(copyHedgeDelay):
	case <-ctx.Done():
	}
	c.mutex.Lock()
	known := c.server.getSnapshot()
	c.mutex.Unlock()
	payload := binary.BigEndian.AppendUint64(wire.AppendBool([]byte{formatVersion}, mustBeCurrent), known.getFirstNeededHeight())
	payload = wire.AppendList(payload, known.fingerprints, func(fingerprint uint64, dst []byte) []byte {
		return binary.BigEndian.AppendUint64(dst, fingerprint)
	})
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	records, err := requestRecords(ctx, c.requester, peer, KindCopy, payload)
	if err == nil && len(records) > 0 {
		c.addRecords(records)
	}
	return err
}

// addRecords ignores records from the first forged one on, which only a faulty peer or producer causes.
func (c *Copier) addRecords(records []Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, set := c.server.getSnapshot(), recordSet{}
	hasHeight := map[uint64]bool{}
	for _, record := range records {
		hasHeight[record.Height] = true
	}
	for _, record := range known.records {
		if hasHeight[record.Height] {
			set.addRecord(record)
		}
	}
	records = slices.DeleteFunc(records, func(record Record) bool {
		return record.Height < known.getFirstNeededHeight() || !set.addRecord(record)
	})
	if index := slices.IndexFunc(records, func(record Record) bool { return !record.hasValidSignature(c.network) }); index >= 0 {
		records = records[:index]
	}
	if len(records) == 0 {
		return
	}
	// The records are listed from memory, so a failed write is only an old disk for the next start.
	if err := errors.Join(c.server.copies.WriteRecords(records), c.server.copies.SyncFile()); err != nil {
		c.server.logger.Warn("cannot write the copied reservations", "error", err)
	}
}
