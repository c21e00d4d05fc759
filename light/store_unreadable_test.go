package light_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

// unreadableStore fails to read block records until isRepaired is set.
type unreadableStore struct {
	light.Store
	isRepaired atomic.Bool
}

func (s *unreadableStore) Get(key string) ([]byte, error) {
	if strings.HasPrefix(key, "block-") && !s.isRepaired.Load() {
		return nil, errors.New("input/output error")
	}
	return s.Store.Get(key)
}

func TestStatusReportsAnUnreadableRecordUntilItIsRead(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		store := &unreadableStore{Store: light.NewMemoryStore()}
		node := c.StartLightNode(light.Config{Store: store.Store})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(1, 1)...)
		node.Close()
		node, err := light.Start(light.Config{Network: c.Network, Store: store, OnDemand: true})
		c.RequireNoError(err)
		defer node.Close()
		time.Sleep(time.Second)
		if status := node.GetStatus(); !strings.Contains(status.Error, "input/output error") {
			t.Errorf("status = %+v during the fault, expected the store's error", status)
		}
		store.isRepaired.Store(true)
		time.Sleep(time.Minute)
		if status, verdict := node.GetStatus(), node.GetVerdict(1); status.Error != "" || verdict.Status != light.StatusAvailable {
			t.Errorf("status = %+v and verdict = %+v after the fault, expected no error and available", status, verdict)
		}
	})
}
