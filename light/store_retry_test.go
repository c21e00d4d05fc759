package light_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

// fillableStore refuses every Put while isFull is set.
type fillableStore struct {
	light.Store
	isFull atomic.Bool
}

func (s *fillableStore) Put(key string, value []byte) error {
	if s.isFull.Load() {
		return errors.New("no space left")
	}
	return s.Store.Put(key, value)
}

func TestFailedWriteIsRepeatedOnceTheStoreWorks(t *testing.T) {
	for name, delay := range map[string]time.Duration{"while idle": 15 * time.Second, "at the close": 0} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				store := &fillableStore{Store: light.NewMemoryStore()}
				node := startNode(t, c, light.Config{Store: store, OnDemand: true})
				store.isFull.Store(true)
				c.CertifyBlock(1)
				_, err := node.WaitForHeight(t.Context(), 1)
				c.RequireNoError(err)
				time.Sleep(time.Minute)
				if status := node.GetStatus(); !strings.Contains(status.Error, "no space left") {
					t.Fatalf("status = %+v, expected the store's error", status)
				}

				store.isFull.Store(false)
				time.Sleep(delay)
				if status := node.GetStatus(); delay > 0 && status.Error != "" {
					t.Errorf("status = %+v, expected no error", status)
				}
				node.Close()
				requireAvailableHeights(t, startNode(t, c, light.Config{Store: store, OnDemand: true}), 1)
			})
		})
	}
}

// fillableDirectoryStore is a fillableStore with the file lock of a DirectoryStore.
type fillableDirectoryStore struct {
	*light.DirectoryStore
	fillable *fillableStore
}

func (s fillableDirectoryStore) Put(key string, value []byte) error {
	return s.fillable.Put(key, value)
}

func TestCloseOfAPausedNodeRepeatsFailedWrites(t *testing.T) {
	for name, isInUse := range map[string]bool{"free store": false, "store in use": true} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				path := t.TempDir()
				directoryStore, err := light.OpenDirectoryStore(path)
				c.RequireNoError(err)
				store := &fillableStore{Store: directoryStore}
				node := startNode(t, c, light.Config{Store: fillableDirectoryStore{directoryStore, store}, OnDemand: true})
				store.isFull.Store(true)
				c.CertifyBlock(1)
				_, err = node.WaitForHeight(t.Context(), 1)
				c.RequireNoError(err)
				node.Pause()
				if status := node.GetStatus(); !strings.Contains(status.Error, "no space left") {
					t.Errorf("status = %+v after Pause, expected the store's error", status)
				}

				store.isFull.Store(false)
				if !isInUse {
					node.Close()
				}
				nextStore, err := light.OpenDirectoryStore(path)
				c.RequireNoError(err)
				t.Cleanup(func() { _ = nextStore.Close() })
				node.Close()
				verdict := startNode(t, c, light.Config{Store: nextStore, OnDemand: true}).GetVerdict(1)
				if isStored := verdict.Status == light.StatusAvailable; isStored == isInUse {
					t.Errorf("verdict = %+v with isInUse = %t, expected a write only to a free store", verdict, isInUse)
				}
			})
		})
	}
}

func TestVerdictWhoseWriteFailedSurvivesARestart(t *testing.T) {
	var violation error
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		store := &fillableStore{Store: light.NewMemoryStore()}
		node := c.StartLightNode(light.Config{Store: store})
		store.isFull.Store(true)
		c.CertifyBlock(1)
		time.Sleep(3 * time.Second)
		node.Close()
		before, after := node.GetVerdict(1), startNode(t, c, light.Config{Store: store.Store, OnDemand: true}).GetVerdict(1)
		if before.Status != after.Status {
			violation = fmt.Errorf("status %v before the restart and %v after it", before.Status, after.Status)
		}
	})
	knownissuetest.ExpectFailure(t, violation)
}
