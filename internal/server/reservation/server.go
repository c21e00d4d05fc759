package reservation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// Request kinds, which only the producer may send.
const (
	KindStore transport.Kind = 37 // a list of records of one header; the reply is whether they are stored
	KindList  transport.Kind = 38 // a version and the first height; the reply is a list of records
)

const (
	maxBatchCount   = 256
	listRequestSize = 1 + 8
)

// errWrite replaces an error whose text contains a local path.
var errWrite = errors.New("cannot write the reservations")

type server struct {
	table      *Table
	logger     *slog.Logger
	listHashes func(height uint64) []header.Hash
	// mutex makes the check for a conflict and the write atomic.
	mutex sync.Mutex
}

// Serve registers a server's handlers on mesh. listHashes returns the headers that the server knows at a height.
func Serve(mesh transport.Mesh, dataDirectory string, logger *slog.Logger, listHashes func(height uint64) []header.Hash) {
	s := &server{table: OpenTable(dataDirectory, logger), logger: logger, listHashes: listHashes}
	mesh.HandleRequest(KindStore, transport.RequestOptions{MaxSize: getListSize(maxBatchCount)}, requireProducer(s.serveStore))
	mesh.HandleRequest(KindList, transport.RequestOptions{MaxSize: listRequestSize}, requireProducer(s.serveList))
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
	isStored, err := s.writeUnlessConflicting(records)
	if isStored && err == nil {
		err = s.table.SyncFile()
	}
	if err != nil {
		s.logger.Debug("cannot write the reservations", "error", err)
		return nil, errWrite
	}
	return wire.AppendBool(nil, isStored), nil
}

func (s *server) writeUnlessConflicting(records []Record) (isStored bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(records, s.hasConflict) {
		return false, nil
	}
	return true, s.table.WriteRecords(records)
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
	return encodeRecords(s.table.ListRecords(firstHeight)), nil
}
