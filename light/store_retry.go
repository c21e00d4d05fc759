package light

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/sampler"
)

// writeRetryInterval is the shortest time between two attempts at a write that has failed.
const writeRetryInterval = time.Second

// failedWrites holds the newest write of each key that the store has refused, in the order of their failures.
type failedWrites struct {
	writes    []sampler.Write
	retryAt   time.Time
	lastError error // nil while writes is empty.
}

func (f *failedWrites) removeKey(key string) {
	f.writes = slices.DeleteFunc(f.writes, func(write sampler.Write) bool { return write.Key == key })
}

func (f *failedWrites) queueWrites(writes []sampler.Write) {
	for _, write := range writes {
		f.removeKey(write.Key)
		f.writes = append(f.writes, write)
	}
}

// applyWrites applies writes, and then repeats earlier ones until one fails again. It requires stepMutex.
func (n *Node) applyWrites(writes []sampler.Write) {
	failed := &n.failedWrites
	if n.unlockedStore != nil { // Another node may be using the store.
		failed.queueWrites(writes)
		return
	}
	isRetryDue := func() bool {
		return len(failed.writes) > 0 && !time.Now().Before(failed.retryAt)
	}
	if len(writes) == 0 && !isRetryDue() {
		return
	}
	stopTimer := n.startStallTimer()
	for _, write := range writes {
		n.attemptWrite(write)
	}
	for isRetryDue() {
		n.attemptWrite(failed.writes[0])
	}
	stopTimer()
	n.recordStoreResult(failed.lastError)
}

// attemptWrite keeps the store's error in the status until no write is outstanding.
func (n *Node) attemptWrite(write sampler.Write) {
	failed := &n.failedWrites
	failed.removeKey(write.Key)
	n.stall.currentKey.Store(write.Key)
	err := applyWrite(n.config.Store, write)
	if err != nil {
		failed.writes, failed.retryAt = append(failed.writes, write), time.Now().Add(writeRetryInterval)
	}
	if err != nil || len(failed.writes) == 0 {
		failed.lastError = err
	}
}

// discardObsoleteWrites protects the verdicts that another node has stored. It requires stepMutex and stateMutex.
func (n *Node) discardObsoleteWrites() {
	failed := &n.failedWrites
	if failed.writes = slices.DeleteFunc(failed.writes, n.follower.IsObsoleteWrite); len(failed.writes) == 0 {
		failed.lastError = nil
	}
}

// storeSkipOfPausedNode reloads the store first, because the skip's value names its contents. It requires stepMutex.
func (n *Node) storeSkipOfPausedNode() {
	n.stateMutex.Lock()
	isDue := n.isPaused && !n.isClosed && n.hasSkipSinceSuspend && (n.follower.HasSkip() || len(n.failedWrites.writes) > 0)
	n.hasSkipSinceSuspend = false
	n.stateMutex.Unlock()
	if !isDue {
		return
	}
	isLocked := n.runWithStoreLock(func() {
		n.queueSkipWrites()
		n.flushFailedWrites()
	})
	if !isLocked || len(n.failedWrites.writes) > 0 {
		n.stateMutex.Lock()
		defer n.stateMutex.Unlock()
		n.hasSkipSinceSuspend = true
	}
}

// queueSkipWrites leaves a SkipBacklog of a paused node to flushFailedWrites. It requires stepMutex.
func (n *Node) queueSkipWrites() {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.failedWrites.queueWrites(n.follower.TakeSkipWrites())
}

// flushFailedWrites repeats the failed writes of a suspended node, unless its store is in use. It requires stepMutex.
func (n *Node) flushFailedWrites() {
	if len(n.failedWrites.writes) > 0 {
		n.runWithStoreLock(func() {
			n.failedWrites.retryAt = time.Time{}
			n.applyWrites(nil)
		})
	}
}

// runWithStoreLock calls useStore unless relockStore fails, and leaves the lock as it was. It requires stepMutex.
func (n *Node) runWithStoreLock(useStore func()) bool {
	wasUnlocked := n.unlockedStore != nil
	if !n.relockStore() {
		return false
	}
	useStore()
	if wasUnlocked {
		n.unlockStore()
	}
	return true
}
