package light

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/sampler"
)

// stallingStore delays every Delete by a minute.
type stallingStore struct{ Store }

func (s stallingStore) Delete(key string) error {
	time.Sleep(time.Minute)
	return s.Store.Delete(key)
}

func TestStatusReportsAStalledWrite(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	synctest.Test(t, func(t *testing.T) {
		refuseDial := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		node, err := Start(Config{Network: network, Store: stallingStore{NewMemoryStore()}, OnDemand: true, Dial: refuseDial})
		if err != nil {
			t.Fatal(err)
		}
		defer node.Close()
		node.Pause() // A tick that waits for stepMutex would stop the simulated clock.
		go func() {
			node.stepMutex.Lock()
			defer node.stepMutex.Unlock()
			node.applyWrites([]sampler.Write{{Key: "block-00"}})
		}()
		time.Sleep(15 * time.Second)
		if status := node.GetStatus(); !strings.Contains(status.Error, `"block-00"`) {
			t.Errorf("status = %+v during the stall, expected an error that names the key", status)
		}
		time.Sleep(time.Minute)
		if status := node.GetStatus(); status.Error != "" {
			t.Errorf("status = %+v after the stall, expected no error", status)
		}
	})
}

// slowStore delays every Delete by 5 s.
type slowStore struct{ Store }

func (s slowStore) Delete(key string) error {
	time.Sleep(5 * time.Second)
	return s.Store.Delete(key)
}

func TestStatusReportsConsecutiveSlowWrites(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	for name, test := range map[string]struct {
		stepCount, writeCount int
		idleTime              time.Duration
	}{"one step": {1, 4, 0}, "four steps": {4, 1, 0}, "idle between steps": {4, 1, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node, err := Start(Config{Network: network, Store: slowStore{NewMemoryStore()}, OnDemand: true})
				if err != nil {
					t.Fatal(err)
				}
				defer node.Close()
				node.Pause()
				go func() {
					node.stepMutex.Lock()
					defer node.stepMutex.Unlock()
					for range test.stepCount {
						node.applyWrites(slices.Repeat([]sampler.Write{{Key: "block-00"}}, test.writeCount))
						time.Sleep(test.idleTime)
					}
				}()
				time.Sleep(17 * time.Second)
				if status := node.GetStatus(); (status.Error != "") != (test.idleTime == 0) {
					t.Errorf("status = %+v with idleTime = %v, expected an error only without idle time", status, test.idleTime)
				}
				time.Sleep(time.Minute)
				if status := node.GetStatus(); status.Error != "" {
					t.Errorf("status = %+v after the writes, expected no error", status)
				}
			})
		})
	}
}

// blockingStore blocks every Delete until released is closed.
type blockingStore struct {
	Store
	entered, released chan struct{}
}

func (s blockingStore) Delete(key string) error {
	close(s.entered)
	<-s.released
	return s.Store.Delete(key)
}

// It uses real time, because a step that waits for stepMutex would stop the simulated clock.
func TestSamplingContinuesDuringAStalledWrite(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	store := blockingStore{NewMemoryStore(), make(chan struct{}), make(chan struct{})}
	if err := store.Put("block-00", []byte("a damaged record, which the first step deletes")); err != nil {
		t.Fatal(err)
	}
	var hasDialed atomic.Bool
	node, err := Start(Config{Network: network, Store: store, OnDemand: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		hasDialed.Store(true)
		return nil, net.ErrClosed
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	defer close(store.released)
	<-store.entered
	node.RequestHeight(1)
	time.Sleep(500 * time.Millisecond)
	var violation error
	if !hasDialed.Load() {
		violation = errors.New("the node dialed no relay for a request during the write")
	}
	knownissuetest.ExpectFailure(t, violation)
}
