package reservation

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// recentStores holds, only in memory, the fingerprint of the first record of each of the latest slotCount accepted store requests.
type recentStores struct {
	mutex        sync.Mutex
	fingerprints []uint64
}

func (r *recentStores) addRequest(records []Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(records) > 0 {
		r.fingerprints = append(r.fingerprints[max(0, len(r.fingerprints)-slotCount+1):], records[0].getFingerprint())
	}
}

func (r *recentStores) serveConfirm(payload []byte) ([]byte, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(formatVersion)
	fingerprint := reader.ReadUint64()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return wire.AppendBool(nil, slices.Contains(r.fingerprints, fingerprint)), nil
}

// ConfirmRecords reports whether node has not restarted since it accepted records, which must not be empty.
// It returns true for a release without this request.
func ConfirmRecords(ctx context.Context, requester transport.Requester, node roster.NodeID, records []Record) (bool, error) {
	reply, err := requester.Request(ctx, node, KindConfirm, binary.BigEndian.AppendUint64([]byte{formatVersion}, records[0].getFingerprint()), 1)
	if isUnsupported(err, KindConfirm) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	reader := wire.NewReader(reply)
	return reader.ReadBool(), reader.Finish()
}
