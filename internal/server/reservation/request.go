package reservation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// isUnsupported reports whether err is the reply of a release without reservations.
func isUnsupported(err error, kind transport.Kind) bool {
	remote, isRemote := errors.AsType[*transport.RemoteError](err)
	return isRemote && remote.Message == fmt.Sprintf("unknown request kind %d", kind)
}

// IsWriteFailure reports whether an error of StoreRecords is that of the server's disk.
// The server then lists undelivered records from memory, but refuses no other header because of them.
func IsWriteFailure(err error) bool {
	remote, isRemote := errors.AsType[*transport.RemoteError](err)
	return isRemote && remote.Message == errWrite.Error()
}

// StoreRecords returns true once node has records on disk, and false if it has another header at their height.
// It returns true for a release without reservations, so that nodes can be upgraded in any order.
func StoreRecords(ctx context.Context, requester transport.Requester, node roster.NodeID, records []Record) (isStored bool, err error) {
	for batch := range slices.Chunk(records, maxBatchCount) {
		reply, err := requester.Request(ctx, node, KindStore, encodeRecords(batch), 1)
		if isUnsupported(err, KindStore) {
			break
		} else if err != nil {
			return false, err
		}
		reader := wire.NewReader(reply)
		if isStored, err := reader.ReadBool(), reader.Finish(); !isStored || err != nil {
			return false, err
		}
	}
	return true, nil
}

// requestRecords returns no record for a release without kind.
func requestRecords(ctx context.Context, requester transport.Requester, node roster.NodeID, kind transport.Kind, payload []byte) ([]Record, error) {
	reply, err := requester.Request(ctx, node, kind, payload, getListSize(slotCount))
	if isUnsupported(err, kind) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeRecords(reply)
}

// Collector merges the records of several servers. It is safe for concurrent use.
type Collector struct {
	requester   transport.Requester
	network     *roster.Network
	firstHeight uint64

	mutex    sync.Mutex
	verified map[Record]bool
}

// NewCollector returns a Collector of the records from firstHeight on.
func NewCollector(requester transport.Requester, network *roster.Network, firstHeight uint64) *Collector {
	return &Collector{requester: requester, network: network, firstHeight: firstHeight, verified: map[Record]bool{}}
}

// FetchRecords adds those records of node that the producer has signed.
func (c *Collector) FetchRecords(ctx context.Context, node roster.NodeID) error {
	payload := binary.BigEndian.AppendUint64([]byte{formatVersion}, c.firstHeight)
	records, err := requestRecords(ctx, c.requester, node, KindList, payload)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, record := range records {
		if !c.verified[record] && record.hasValidSignature(c.network) {
			c.verified[record] = true
		}
	}
	return nil
}

// ListRecords returns the fetched records in ascending order of height.
func (c *Collector) ListRecords() []Record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(c.verified), compareHeights)
}
