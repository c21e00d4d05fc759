package headersync

import (
	"math"
	"os"
	"path/filepath"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/server/inspection"
)

// trackJoinHeight determines the head at which this server first caught up with an empty ledger. The retention windows
// up to that height started late, so audits do not compare other servers' pruning with them.
// For an existing ledger without a valid file, the head after this catch-up is only an upper bound.
func (s *Syncer) trackJoinHeight() {
	path, isLedgerNew := filepath.Join(s.Runtime.DataDirectory, "join-height"), s.initialHead == 0
	data, _ := os.ReadFile(path)
	if isLedgerNew {
		_ = os.Remove(path) // It describes an earlier ledger.
	} else if stored, err := inspection.DecodeJoinHeight(data); err == nil {
		s.joinHeight.Store(&inspection.JoinHeight{Min: stored.Min, Max: math.MaxUint64})
		if timing.WaitForSignal(s.Tasks.Context(), s.Ready()) {
			s.joinHeight.Store(&inspection.JoinHeight{Min: stored.Min, Max: max(stored.Max, s.Ledger.Head())})
		}
		return
	}
	if !timing.WaitForSignal(s.Tasks.Context(), s.Ready()) {
		return
	}
	joinHeight := inspection.JoinHeight{Max: s.Ledger.Head()}
	if isLedgerNew {
		joinHeight.Min = joinHeight.Max
	}
	s.joinHeight.Store(&joinHeight)
	if err := atomicfile.Write(path, joinHeight.Encode(), 0o600); err != nil {
		s.Runtime.Logger.Warn("cannot save the join height", "path", path, "error", err)
	}
}
