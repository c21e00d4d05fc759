package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

func TestStalledFollowerKeepsCountingErrors(t *testing.T) {
	for name, stall := range map[string]func(*archiveFixture){
		"unreachable servers":  func(f *archiveFixture) { f.SetFault(retrievaltest.FaultCrashed, f.Servers...) },
		"one reachable server": func(f *archiveFixture) { f.SetFault(retrievaltest.FaultCrashed, f.Servers[1:]...) },
		"hung write":           func(f *archiveFixture) { f.addBlock(1) },
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
				f.Network.Retention = 2 * time.Minute
				started := f.newFollowerOnStore(f)
				started.archive = archive.New(stalledWriteStore{f}, f.Network)
				done := make(chan struct{})
				t.Cleanup(func() { <-done })
				go func() {
					defer close(done)
					started.run(t.Context())
				}()
				time.Sleep(f.Network.Retention / 2)
				if count := testutil.ToFloat64(started.errorCount); count != 0 {
					t.Errorf("error count is %v on an idle network, expected 0", count)
				}
				stall(f)
				time.Sleep(f.Network.Retention / 2)
				if count := testutil.ToFloat64(started.errorCount); count < 2 {
					t.Errorf("error count is %v after half of the retention, expected at least 2", count)
				}
			})
		})
	}
}

func TestHungOperationBelowTheHeadKeepsCountingErrors(t *testing.T) {
	for name, stall := range map[string]func(*archiveFixture, *follower) archive.Store{
		"write of a sweep": func(f *archiveFixture, _ *follower) archive.Store {
			f.removeObject(0)
			return stalledWriteStore{f}
		},
		"write of a retry": func(f *archiveFixture, started *follower) archive.Store {
			started.addMissingHeight(1)
			return stalledWriteStore{f}
		},
		"read of a scrub": func(f *archiveFixture, _ *follower) archive.Store { return stalledStore{f} },
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
				f.Network.Retention = 2 * time.Minute
				f.addBlock(1)
				f.runFollower(3 * time.Second)
				started := f.newFollowerOnStore(f)
				started.archive = archive.New(stall(f, started), f.Network)
				var group sync.WaitGroup
				t.Cleanup(group.Wait)
				group.Go(func() { started.run(t.Context()) })
				time.Sleep(f.Network.Retention / 2)
				if count := testutil.ToFloat64(started.errorCount); count < 2 {
					t.Errorf("error count is %v after half of the retention, expected at least 2", count)
				}
			})
		})
	}
}
