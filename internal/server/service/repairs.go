package service

import (
	"sync"
	"sync/atomic"
)

// Repairs is the progress of a storage node's repairs in all epochs, because a new disk lacks the shards of the retained ones too.
type Repairs struct {
	repairedCount atomic.Uint64
	backlogs      sync.Map // from an open *Runtime to its func() int
}

// SetBacklog makes countBacklog supply the backlog of runtime, until that is closed.
func (r *Repairs) SetBacklog(runtime *Runtime, countBacklog func() int) {
	r.backlogs.Store(runtime, countBacklog)
}

// CountBacklog returns the sum of the backlogs of the open Runtimes.
func (r *Repairs) CountBacklog() (blockCount int) {
	for _, countBacklog := range r.backlogs.Range {
		blockCount += countBacklog.(func() int)()
	}
	return blockCount
}

// RecordRepair counts one repaired block.
func (r *Repairs) RecordRepair() { r.repairedCount.Add(1) }

// CountRepaired returns the number of blocks repaired since the start of the process.
func (r *Repairs) CountRepaired() uint64 { return r.repairedCount.Load() }
