package dispersal

import (
	"encoding/binary"
	"os"
	"path/filepath"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
)

const joinHeightVersion = 1

// trackJoinHeight determines the head at which this server first caught up with an empty ledger. The retention windows
// up to that height started late, so audits do not compare other servers' pruning with them. An invalid file counts as 0.
func (r *Replica) trackJoinHeight() {
	path := filepath.Join(r.runtime.DataDirectory, "join-height")
	if r.admission.offers.startHead > 0 {
		data, _ := os.ReadFile(path)
		reader := wire.NewReader(data)
		reader.ExpectVersion(joinHeightVersion)
		if height := reader.ReadUint64(); reader.Finish() == nil {
			r.joinHeight.Store(height)
		}
		return
	}
	if !timing.WaitForSignal(r.ctx, r.Ready()) {
		return
	}
	if r.ledger.Head() == 0 {
		_ = os.Remove(path) // It describes an earlier ledger.
		return
	}
	r.joinHeight.Store(r.ledger.Head())
	if err := atomicfile.Write(path, binary.BigEndian.AppendUint64([]byte{joinHeightVersion}, r.joinHeight.Load()), 0o600); err != nil {
		r.runtime.Logger.Warn("cannot save the join height", "path", path, "error", err)
	}
}
