package light

import (
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/sampler"
)

// writeRetryInterval is the shortest time between two attempts at a write that has failed.
const writeRetryInterval = time.Second

// writeStallTimeout is the duration after which a write that has not returned counts as a failure of the store.
const writeStallTimeout = 12 * time.Second

var errWriteStalled = fmt.Errorf("no result after %v; sampling waits for the store", writeStallTimeout)

// failedWrites holds the newest write of each key that the store has refused, in the order of their failures.
type failedWrites struct {
	writes    []sampler.Write
	retryAt   time.Time
	lastError error // nil while writes is empty.
}

// applyWrites applies writes, and then repeats earlier ones until one fails again. It requires stepMutex.
func (n *Node) applyWrites(writes []sampler.Write) {
	failed := &n.failedWrites
	for _, write := range writes {
		n.attemptWrite(write)
	}
	for n.unlockedStore == nil && len(failed.writes) > 0 && !time.Now().Before(failed.retryAt) {
		n.attemptWrite(failed.writes[0])
	}
}

// attemptWrite keeps the store's error in the status until no write is outstanding.
func (n *Node) attemptWrite(write sampler.Write) {
	failed := &n.failedWrites
	failed.writes = slices.DeleteFunc(failed.writes, func(other sampler.Write) bool { return other.Key == write.Key })
	err := n.applyWatchedWrite(write)
	if err != nil {
		failed.writes, failed.retryAt = append(failed.writes, write), time.Now().Add(writeRetryInterval)
	}
	if err != nil || len(failed.writes) == 0 {
		failed.lastError = err
	}
	n.recordStoreResult(failed.lastError)
}

// applyWatchedWrite records errWriteStalled if write takes longer than writeStallTimeout.
func (n *Node) applyWatchedWrite(write sampler.Write) error {
	recorded := make(chan struct{})
	timer := time.AfterFunc(writeStallTimeout, func() {
		n.recordStoreResult(fmt.Errorf("write store key %q: %w", write.Key, errWriteStalled))
		close(recorded)
	})
	err := applyWrite(n.config.Store, write)
	if !timer.Stop() {
		<-recorded
	}
	return err
}

// flushFailedWrites repeats the failed writes of a suspended node, unless its store is in use. It requires stepMutex.
func (n *Node) flushFailedWrites() {
	wasUnlocked := n.unlockedStore != nil
	if len(n.failedWrites.writes) == 0 || !n.relockStore() {
		return
	}
	n.failedWrites.retryAt = time.Time{}
	n.applyWrites(nil)
	if wasUnlocked {
		n.unlockStore()
	}
}
