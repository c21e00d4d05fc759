package epoch

import (
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Tracker holds the longest known Chain of one network. It is safe for concurrent use.
type Tracker struct {
	// mutex serializes the extensions of chain.
	mutex sync.Mutex
	chain atomic.Pointer[Chain]
}

// NewTracker returns a Tracker that starts with root and the links in its network file, up to the first
// invalid one. Whoever loads the file reports such a link, with NewChain or LoadChain.
func NewTracker(root *roster.Network) *Tracker {
	chain, _ := readFileLinks(root)
	tracker := new(Tracker)
	tracker.chain.Store(chain)
	return tracker
}

// Get returns the current chain.
func (t *Tracker) Get() *Chain { return t.chain.Load() }

// Extend applies Chain.Extend for each of links in order, and stops at the first error.
func (t *Tracker) Extend(links ...*Link) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, link := range links {
		extended, err := t.Get().Extend(link)
		if err != nil {
			return err
		}
		t.chain.Store(extended)
	}
	return nil
}
