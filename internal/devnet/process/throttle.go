package process

import (
	"cmp"
	"sync"
	"time"
)

// throttlePeriod is the default period of a container's CPU quota on Linux.
const throttlePeriod = 100 * time.Millisecond

// suspension combines the two causes for which a process is stopped.
type suspension struct {
	mutex    sync.Mutex
	isPaused bool
	// runShare is the argument of SetRunShare. isThrottling is true while runThrottle runs.
	runShare     float64
	isThrottling bool
	// isOverQuota is true for the part of each throttlePeriod that exceeds runShare.
	isOverQuota bool
	isStopped   bool
}

// SetPaused stops or continues the process.
func (process *Process) SetPaused(paused bool) error {
	return process.updateSuspension(func(state *suspension) { state.isPaused = paused })
}

// SetRunShare lets the process run for only that share of every 100 ms. 0 removes the limit.
func (process *Process) SetRunShare(share float64) error {
	return process.updateSuspension(func(state *suspension) {
		if state.runShare = share; share > 0 && !state.isThrottling {
			state.isThrottling = true
			go process.runThrottle()
		}
	})
}

// GetRunShare returns the share of the time for which the process may run: 0 while it is paused, and 1 without a limit.
func (process *Process) GetRunShare() float64 {
	state := &process.suspension
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isPaused {
		return 0
	}
	return cmp.Or(state.runShare, 1)
}

// runThrottle returns once the limit is removed or a signal fails, as it does after the process has exited.
func (process *Process) runThrottle() {
	for {
		var phaseShare float64
		var isThrottling bool
		err := process.updateSuspension(func(state *suspension) {
			state.isThrottling = state.runShare > 0
			state.isOverQuota = state.isThrottling && !state.isOverQuota
			if phaseShare, isThrottling = state.runShare, state.isThrottling; state.isOverQuota {
				phaseShare = 1 - state.runShare
			}
		})
		if err != nil || !isThrottling {
			return
		}
		time.Sleep(time.Duration(phaseShare * float64(throttlePeriod)))
	}
}

func (process *Process) updateSuspension(update func(*suspension)) error {
	state := &process.suspension
	state.mutex.Lock()
	defer state.mutex.Unlock()
	update(state)
	mustStop := state.isPaused || state.isOverQuota
	if mustStop == state.isStopped {
		return nil
	}
	state.isStopped = mustStop
	return process.setStopped(mustStop)
}
