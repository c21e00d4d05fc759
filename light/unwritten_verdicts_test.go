package light_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

// observedStore calls beforePut before it writes a block record.
type observedStore struct {
	light.Store
	beforePut func()
}

func (s observedStore) Put(key string, value []byte) error {
	if strings.HasPrefix(key, "block-") {
		s.beforePut()
	}
	return s.Store.Put(key, value)
}

func TestVerdictIsUnknownUntilItIsWritten(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		var started atomic.Pointer[light.Node]
		var isPublished, isObserved atomic.Bool
		store := observedStore{light.NewMemoryStore(), func() {
			isObserved.Store(true)
			node := started.Load()
			first := node.GetVerdict(1)
			for _, verdict := range append(node.ListVerdicts(), first, node.GetHeaderVerdict(first.HeaderHash)) {
				if verdict.Status != light.StatusUnknown || verdict.Reason == "" {
					t.Errorf("verdict = %+v before the write, expected unknown with a reason", verdict)
				}
			}
			if status := node.GetStatus(); isPublished.Load() || status.AvailableThrough != 0 || status.Backlog != 1 {
				t.Errorf("status = %+v and isPublished = %v before the write, expected a backlog of 1 and false", status, isPublished.Load())
			}
		}}
		node := c.StartLightNode(light.Config{Store: store, OnVerdict: func(verdict light.Verdict) {
			isPublished.Store(verdict.Status == light.StatusAvailable)
		}})
		started.Store(node)
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(1, 1)...)
		if node.Close(); !isObserved.Load() || !isPublished.Load() {
			t.Errorf("isObserved = %v and isPublished = %v, expected both", isObserved.Load(), isPublished.Load())
		}
	})
}
