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
	writes  []sampler.Write
	retryAt time.Time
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
	err := applyWrite(n.config.Store, write)
	if err != nil {
		failed.writes, failed.retryAt = append(failed.writes, write), time.Now().Add(writeRetryInterval)
	}
	if err != nil || len(failed.writes) == 0 {
		n.recordStoreResult(err)
	}
}
