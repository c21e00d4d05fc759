package service

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// gcPercents replace the default GOGC of 100. A server's heap is mostly block data, which costs
// nothing to scan but which the default would match with garbage. See journal/runtime-tuning.md.
var gcPercents = map[roster.Role]int{roster.RoleProducer: 25, roster.RoleStorage: 15, roster.RoleRelay: 50}

// memoryLimiter keeps the process within its memory limit: after each garbage collection, it gives the block cache
// what the rest of the heap leaves. See journal/memory-budgets.md.
type memoryLimiter struct {
	budgets *budget.Process
	limit   int64
	// isLimitFixed means that the operator has set GOMEMLIMIT. Otherwise the runtime's limit rises while the
	// live heap exceeds it, because continuous collections would cost half of the CPU time and free nothing.
	isLimitFixed bool
	isStopped    atomic.Bool
}

// LimitMemory applies the memory limit of a server to a process without a Host, for the rest of its life.
func LimitMemory() { startMemoryLimiter(roster.RoleAnonymous, new(budget.Process)) }

// startMemoryLimiter applies gcPercents unless GOGC is set, and budget.RuntimeLimit unless GOMEMLIMIT is set.
func startMemoryLimiter(role roster.Role, budgets *budget.Process) *memoryLimiter {
	if percent, isListed := gcPercents[role]; isListed && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
	l := &memoryLimiter{budgets: budgets, limit: budget.RuntimeLimit, isLimitFixed: os.Getenv("GOMEMLIMIT") != ""}
	if l.isLimitFixed {
		l.limit = debug.SetMemoryLimit(-1)
	}
	l.handleCollection()
	return l
}

// handleCollection calls itself again after the next garbage collection.
func (l *memoryLimiter) handleCollection() {
	if !l.isStopped.Load() {
		l.applyLimit(readRequiredMemory())
		runtime.AddCleanup(new(*byte), (*memoryLimiter).handleCollection, l)
	}
}

func (l *memoryLimiter) applyLimit(requiredSize int64) {
	l.budgets.SetCacheCeiling(int64(l.budgets.GetUsedSize(budget.RecentBlocks)) + min(l.limit-requiredSize, budget.ResidentLimit))
	if !l.isLimitFixed {
		debug.SetMemoryLimit(max(l.limit, requiredSize))
	}
}

// readRequiredMemory returns the live heap, the runtime's other memory, and room for garbage.
// That room grows with the pointers that a collection scans, which bounds the collector's work per allocated byte.
func readRequiredMemory() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	get := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	liveSize, scannedSize, otherSize := get(0), get(1), get(2)-get(3)-get(4)-get(5)
	return liveSize + otherSize + max(budget.GarbageSize, scannedSize)
}

func registerBudgetMetrics(registry *prometheus.Registry, budgets *budget.Process) {
	for _, share := range budget.ListSharedShares() {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dasnet_budget_used_bytes", Help: "Use of each memory budget by all running epochs.", ConstLabels: prometheus.Labels{"share": share.String()},
		}, func() float64 { return float64(budgets.GetUsedSize(share)) }))
	}
}
