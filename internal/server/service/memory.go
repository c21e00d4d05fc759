package service

import (
	"os"
	"runtime/debug"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// gcPercents replace the default GOGC of 100. A server's heap is mostly block data, which costs
// nothing to scan but which the default would match with garbage. See journal/runtime-tuning.md.
var gcPercents = map[roster.Role]int{roster.RoleProducer: 25, roster.RoleStorage: 15, roster.RoleRelay: 50}

// configureCollector applies gcPercents unless GOGC is set.
func configureCollector(role roster.Role) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercents[role])
	}
}
