package service

import (
	"math"
	"os"
	"runtime/debug"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// gcPercents replace the default GOGC of 100. A server's heap is mostly block data, which costs
// nothing to scan but which the default would match with garbage. See journal/runtime-tuning.md.
var gcPercents = map[roster.Role]int{roster.RoleProducer: 25, roster.RoleStorage: 15, roster.RoleRelay: 25}

// The ballast is never written, so it takes no physical memory. It adds a constant 96 MiB to the allocation between a
// relay's collections, each of which scans the stacks of all connections and empties the buffer pool.
var allocateRelayBallast = sync.OnceValue(allocateBallast)

// allocateBallast raises the memory limit (GOMEMLIMIT) by the ballast's size, because the runtime counts it as used.
func allocateBallast() []byte {
	const ballastSize = 384 << 20
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), math.MaxInt64-ballastSize) + ballastSize)
	return make([]byte, ballastSize)
}

// configureCollector applies gcPercents unless GOGC is set.
func configureCollector(role roster.Role) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercents[role])
		if role == roster.RoleRelay {
			allocateRelayBallast()
		}
	}
}
