package gateway

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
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
				f.startOnStore(stalledWriteStore{f})
				time.Sleep(f.Network.Retention / 2)
				if count := f.countErrors(); count != 0 {
					t.Errorf("error count is %v on an idle network, expected 0", count)
				}
				stall(f)
				time.Sleep(f.Network.Retention / 2)
				if count := f.countErrors(); count < 2 {
					t.Errorf("error count is %v after half of the retention, expected at least 2", count)
				}
			})
		})
	}
}

func TestHungOperationBelowTheHeadKeepsCountingErrors(t *testing.T) {
	for name, stall := range map[string]func(*archiveFixture) archive.Store{
		"write of a sweep": func(f *archiveFixture) archive.Store {
			f.removeObject(0)
			return stalledWriteStore{f}
		},
		"write of a retry": func(f *archiveFixture) archive.Store {
			f.removeObject(0)
			progress := archive.Progress{NextHeight: 2, Gaps: archive.Gaps{{First: 1, Last: 1, State: archive.StateCertified}}}
			requireNoError(f.t, archive.New(f, epoch.NewTracker(f.Network)).WriteProgress(f.t.Context(), progress))
			return stalledWriteStore{f}
		},
		"read of a scrub": func(f *archiveFixture) archive.Store { return stalledStore{f} },
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
				f.Network.Retention = 2 * time.Minute
				f.addBlock(1)
				f.runFollower(3 * time.Second)
				f.startOnStore(stall(f))
				time.Sleep(f.Network.Retention / 2)
				if count := f.countErrors(); count < 2 {
					t.Errorf("error count is %v after half of the retention, expected at least 2", count)
				}
			})
		})
	}
}
