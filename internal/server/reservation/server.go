package reservation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// Request kinds. Only the producer may send the first three.
const (
	KindConfirm transport.Kind = 30 // a version and a fingerprint; see ConfirmRecords
	KindStore   transport.Kind = 37 // a list of records of one header; the reply is whether they are stored
	KindList    transport.Kind = 38 // a version and the first height; the reply is a list of records
	KindCopy    transport.Kind = 31 // the fingerprints of a server's records; the reply is a list of the others
)

const (
	maxBatchCount   = 256
	listRequestSize = 1 + 8
)

// errWrite replaces an error whose text contains a local path.
var errWrite = errors.New("cannot write the reservations")

type server struct {
	table          *Table
	logger         *slog.Logger
	listHashes     func(height uint64) []header.Hash
	isCurrent      func() bool
	onWriteFailure func(error)
	// copies holds the records from peers. They may have several hashes at one height, so hasConflict ignores them.
	copies *Table
	// mutex makes the check for a conflict and the write atomic.
	mutex sync.Mutex

	recentStores  recentStores
	failedRecords atomic.Pointer[[]Record] // of the latest failed write, until RetryFailedWrite succeeds

	snapshotMutex sync.Mutex
	snapshot      *snapshot
}

// Config describes a server.
type Config struct {
	Network       *roster.Network
	Role          roster.Role
	DataDirectory string
	Logger        *slog.Logger
	// ListHashes returns the headers that the server knows at a height.
	ListHashes func(height uint64) []header.Hash
	// IsCurrent reports whether the server has copied the records of a start quorum.
	IsCurrent func() bool
	// OnWriteFailure, if not nil, receives the errors of the producer's store requests in place of the log.
	OnWriteFailure func(error)
}

// Serve registers a server's handlers on mesh, and returns the Copier for its catch-up.
func Serve(mesh transport.Mesh, config Config) *Copier {
	s := &server{
		table: OpenTable(config.DataDirectory, config.Logger), copies: openCopyTable(config.DataDirectory, config.Logger),
		logger: config.Logger, listHashes: config.ListHashes, isCurrent: config.IsCurrent, onWriteFailure: config.OnWriteFailure,
	}
	mesh.HandleRequest(KindStore, transport.RequestOptions{MaxSize: getListSize(maxBatchCount)}, requireProducer(s.serveStore))
	mesh.HandleRequest(KindConfirm, transport.RequestOptions{MaxSize: 1 + fingerprintSize}, requireProducer(s.recentStores.serveConfirm))
	mesh.HandleRequest(KindList, transport.RequestOptions{MaxSize: listRequestSize}, requireProducer(func(payload []byte) ([]byte, error) {
		// This makes every witness quorum that answers a start quorum.
		if config.Role == roster.RoleStorage && !s.isCurrent() {
			return nil, errNotCurrent
		}
		return s.serveList(payload)
	}))
	mesh.HandleRequest(KindCopy, transport.RequestOptions{MaxSize: maxCopyRequestSize}, s.serveCopy)
	return &Copier{server: s, requester: mesh, network: config.Network, slots: make(chan struct{}, copySlotCount)}
}

func requireProducer(handle func(payload []byte) ([]byte, error)) transport.RequestHandler {
	return func(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
		if from.Role != roster.RoleProducer {
			return nil, fmt.Errorf("reservation request from %s, which is not the producer", from)
		}
		return handle(payload)
	}
}

func (s *server) serveStore(payload []byte) ([]byte, error) {
	records, err := decodeRecords(payload)
	if err != nil {
		return nil, err
	}
	isStored, err := s.storeDurably(records)
	if err != nil {
		s.failedRecords.Store(&records)
		if !slices.ContainsFunc(records, func(record Record) bool { return record.IsDelivered }) {
			_ = s.copies.WriteRecords(records) // See IsWriteFailure.
			s.recentStores.addRequest(records)
		}
		if s.onWriteFailure != nil {
			s.onWriteFailure(err)
		} else {
			s.logger.Warn("cannot write the reservations", "error", err)
		}
		return nil, errWrite
	}
	if isStored {
		s.recentStores.addRequest(records)
	}
	return wire.AppendBool(nil, isStored), nil
}

// RetryFailedWrite repeats the latest store request that failed, if any.
func (c *Copier) RetryFailedWrite() (err error) {
	if records := c.server.failedRecords.Load(); records != nil {
		if _, err = c.server.storeDurably(*records); err == nil {
			c.server.failedRecords.CompareAndSwap(records, nil)
		}
	}
	return err
}

func (s *server) storeDurably(records []Record) (isStored bool, err error) {
	if isStored, err = s.writeUnlessConflicting(records); isStored && err == nil {
		err = s.table.SyncFile()
	}
	return isStored, err
}

func (s *server) writeUnlessConflicting(records []Record) (isStored bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(records, s.hasConflict) {
		return false, nil
	}
	return true, s.table.writeSlots(records, true)
}

// hasConflict reports whether the height of record is reserved only for other headers. Without
// any reservation, the known headers take their place. A delivered record reports a decided height.
func (s *server) hasConflict(record Record) bool {
	var hashes []header.Hash
	for _, stored := range s.table.ListRecords(record.Height) {
		if stored.Height == record.Height {
			hashes = append(hashes, stored.Hash)
		}
	}
	if len(hashes) == 0 {
		hashes = s.listHashes(record.Height)
	}
	return !record.IsDelivered && len(hashes) > 0 && !slices.Contains(hashes, record.Hash)
}

func (s *server) serveList(payload []byte) ([]byte, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(formatVersion)
	firstHeight := reader.ReadUint64()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return encodeRecords(s.listRecords(firstHeight)), nil
}

// listRecords is Table.ListRecords for the slotCount greatest heights of both tables.
func (s *server) listRecords(firstHeight uint64) []Record {
	records, copies := s.table.ListRecords(firstHeight), s.copies.ListRecords(firstHeight)
	if len(copies) > 0 {
		records = slices.SortedFunc(maps.Values(newRecordSet(append(records, copies...))), compareHeights)
	}
	return records[max(0, len(records)-slotCount):]
}
