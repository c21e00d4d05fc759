package producer_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/server/term"
)

const takeoverLimit = 10 * time.Second

func (p *process) getActivity() (activity sequencer.Activity) {
	recorder := httptest.NewRecorder()
	p.runtime.Mux.ServeHTTP(recorder, newRequest(http.MethodGet, "/activez", nil))
	if json.Unmarshal(recorder.Body.Bytes(), &activity) != nil || (recorder.Code == http.StatusOK) != (activity.State == sequencer.StateActive) {
		panic(fmt.Sprintf("/activez answers %d %q", recorder.Code, recorder.Body))
	}
	return activity
}

func (p *process) isActive() bool { return p.getActivity().State == sequencer.StateActive }

func (p *process) isStandby() bool { return p.getActivity().State == sequencer.StateStandby }

func (f *fixture) startProducer(index int, dataDirectory string) *process {
	f.RequireNoError(f.startProcessOf(roster.NodeID{Role: roster.RoleProducer, Index: index}, dataDirectory))
	return f.process
}

// runStandbyTest starts test once producer 0 has given the key "first" height 1, and the others are standbys.
func runStandbyTest(t *testing.T, standbyCount int, test func(t *testing.T, f *fixture, incumbent, standby *process)) {
	runCustomTest(t, setup{standbyCount: standbyCount, options: defaultOptions}, func(t *testing.T, f *fixture) {
		incumbent := f.process
		f.submitWithKey("first", "first", http.StatusOK, 1)
		for index := range standbyCount {
			f.WaitUntil("the producer is a standby", f.startProducer(1+index, t.TempDir()).isStandby)
		}
		time.Sleep(2 * time.Second)
		test(t, f, incumbent, f.process)
	})
}

func (f *fixture) requireTakeover(start time.Time, candidates ...*process) {
	f.t.Helper()
	f.WaitUntil("a standby is active", func() bool { return slices.ContainsFunc(candidates, (*process).isActive) })
	if f.t.Logf("takeover after %s", time.Since(start)); time.Since(start) > takeoverLimit {
		f.t.Errorf("the takeover took %s, expected at most %s", time.Since(start), takeoverLimit)
	}
	f.process = candidates[slices.IndexFunc(candidates, (*process).isActive)]
}

func TestStandbyIsReadyAndRefusesSubmissionsAtOnce(t *testing.T) {
	runStandbyTest(t, 1, func(t *testing.T, f *fixture, _, standby *process) {
		start := time.Now()
		f.requireErrorText(f.submitWithKey("refused", "refused", http.StatusServiceUnavailable, 0), "standby: submit to producer-0")
		if !standby.isReady() || time.Since(start) > 0 {
			t.Errorf("isReady is %t and the refusal took %s, expected true and no delay", standby.isReady(), time.Since(start))
		}
		if value := servicetest.ReadMetric(t, standby.runtime, "dasnet_producer_state", sequencer.StateStandby); value != 1 {
			t.Errorf("the metric of the standby state is %v, expected 1", value)
		}
	})
}

func TestStandbyTakesOverWithinTheLimit(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *process){
		"Crash":                  func(f *fixture, p *process) { p.mesh.Close(); f.RequireNoError(p.stop()) },
		"Pause":                  func(f *fixture, p *process) { p.mesh.BlockLinks(f.listServers(0, 6)...) },
		"CutFromHalf":            func(f *fixture, p *process) { p.mesh.BlockLinks(f.listServers(0, 3)...) },
		"CutFromAThirdAndRelays": func(f *fixture, p *process) { p.mesh.BlockLinks(slices.Concat(f.Storage[:2], f.Relays)...) },
		"PauseWithThirdsDown": func(f *fixture, p *process) {
			f.StopNodes(f.listServers(4, 6)...)
			p.mesh.BlockLinks(f.listServers(0, 6)...)
		},
		"UnwritableDisk": func(f *fixture, p *process) {
			path := filepath.Join(p.runtime.DataDirectory, term.DiskProbeName)
			f.RequireNoError(os.Remove(path))
			f.RequireNoError(os.Mkdir(path, 0o700)) // No file can replace a directory.
		},
	} {
		for _, delay := range []time.Duration{0, 120 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				runStandbyTest(t, 1, func(t *testing.T, f *fixture, incumbent, standby *process) {
					standby.mesh.SetDelay(delay)
					synctest.Wait()
					start := time.Now()
					injectFault(f, incumbent)
					f.requireTakeover(start, standby)
					f.submitWithKey("first", "first", http.StatusOK, 1)
					f.submitWithKey("other bytes", "first", http.StatusUnprocessableEntity, 0)
					f.submitWithKey("second", "second", http.StatusOK, 2)
					if signed := f.findHeaders(2)[0]; signed.ProducerIndex != 1 || signed.Term != 2 {
						t.Errorf("height 2 has producer index %d and term %d, expected 1 and 2", signed.ProducerIndex, signed.Term)
					}
				})
			})
		}
	}
}

func TestStandbyNeverDeposesAnIncumbentThatCanWork(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture, incumbent, standby *process){
		"Idle":                     func(*fixture, *process, *process) {},
		"StandbyIsIsolated":        func(f *fixture, _, standby *process) { standby.mesh.BlockLinks(f.listServers(0, 6)...) },
		"IncumbentCutFromThirds":   func(f *fixture, incumbent, _ *process) { incumbent.mesh.BlockLinks(f.listServers(0, 2)...) },
		"IncumbentCutFromRelays":   func(f *fixture, incumbent, _ *process) { incumbent.mesh.BlockLinks(f.Relays...) },
		"ThirdsDown":               func(f *fixture, _, _ *process) { f.StopNodes(f.listServers(0, 2)...) },
		"IncumbentHasADistantLink": func(_ *fixture, incumbent, _ *process) { incumbent.mesh.SetDelay(500 * time.Millisecond) },
		"EachCutFromOtherThirds": func(f *fixture, incumbent, standby *process) {
			incumbent.mesh.BlockLinks(f.listServers(0, 2)...)
			standby.mesh.BlockLinks(f.listServers(2, 4)...)
		},
		"BriefPauses": func(f *fixture, incumbent, _ *process) {
			for range 10 {
				incumbent.mesh.BlockLinks(f.listServers(0, 6)...)
				time.Sleep(2500 * time.Millisecond)
				incumbent.mesh.BlockLinks()
				time.Sleep(3100 * time.Millisecond)
			}
		},
		"EveryServerRestarts": func(f *fixture, _, _ *process) {
			f.StopNodes(f.listServers(0, 6)...)
			time.Sleep(10 * time.Second)
			f.startServers(f.listServers(0, 6)...)
		},
		"StandbyRestarts": func(f *fixture, _, standby *process) {
			f.RequireNoError(standby.stop())
			f.startProducer(1, f.t.TempDir())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runStandbyTest(t, 1, func(t *testing.T, f *fixture, incumbent, standby *process) {
				injectFault(f, incumbent, standby)
				time.Sleep(90 * time.Second)
				incumbent.mesh.BlockLinks()
				f.mesh.BlockLinks()
				time.Sleep(20 * time.Second)
				f.sendRequestTo(incumbent, newSubmission("second"), http.StatusOK)
				if activity := incumbent.getActivity(); activity.Term != 1 || !f.isStandby() {
					t.Errorf("the producers report %+v and %+v, expected term 1 and a standby", activity, f.getActivity())
				}
			})
		})
	}
}

// The incumbent is cut off with one signed block that the servers know, and one that they do not.
func TestDeposedProducerBecomesAStandbyAndDuplicatesNoKey(t *testing.T) {
	runStandbyTest(t, 1, func(t *testing.T, f *fixture, incumbent, standby *process) {
		known := f.sendRequestTo(incumbent, newKeyedSubmission("known", "known"), http.StatusOK)
		incumbent.mesh.BlockLinks(f.listServers(0, 6)...)
		var submission sync.WaitGroup
		submission.Go(func() {
			f.requireErrorText(f.sendRequestTo(incumbent, newKeyedSubmission("unknown", "unknown"), http.StatusServiceUnavailable), "standby")
		})
		f.requireTakeover(time.Now(), standby)
		f.submitWithKey("new", "new", http.StatusOK, 3)
		f.submitWithKey("unknown", "unknown", http.StatusOK, 4)
		incumbent.mesh.BlockLinks()
		submission.Wait()
		if pendingCount := servicetest.ReadMetric(t, incumbent.runtime, "dasnet_producer_pending_blocks", ""); pendingCount != 0 || !incumbent.isReady() {
			t.Errorf("the deposed producer has %v pending blocks and isReady %t, expected 0 and true", pendingCount, incumbent.isReady())
		}

		f.RequireNoError(standby.stop())
		f.requireTakeover(time.Now(), incumbent)
		f.submitWithKey("known", "known", http.StatusOK, known.Height)
		f.submitWithKey("unknown", "unknown", http.StatusOK, 4)
		f.restartProducer(f.copyDisk()) // The disk has the receipt of the other producer's header.
		f.submitWithKey("unknown", "unknown", http.StatusOK, 4)
		f.submitData("last", http.StatusOK, 5)
	})
}

// Half of the storage nodes cannot vote, so the incumbent leaves a header without a certificate.
func TestStandbyCompletesTheHeaderOfItsPredecessorAcrossItsOwnRestart(t *testing.T) {
	runStandbyTest(t, 1, func(t *testing.T, f *fixture, incumbent, standby *process) {
		restoreVoting := f.preventVotes(f.Storage[3:]...)
		pending := f.sendRequestTo(incumbent, newKeyedSubmission("block", "key"), http.StatusServiceUnavailable)
		f.RequireNoError(incumbent.stop())
		f.requireTakeover(time.Now(), standby)
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 2)
		disk := f.copyDisk()
		f.RequireNoError(standby.stop())
		f.startProducer(1, disk)
		restoreVoting()
		if receipt := f.submitWithKey("block", "key", http.StatusOK, 2); receipt.Hash != pending.Hash {
			t.Errorf("the receipt names header %s, expected %s", receipt.Hash, pending.Hash)
		}
	})
}

func TestOneOfSeveralStandbysTakesOver(t *testing.T) {
	runStandbyTest(t, 3, func(t *testing.T, f *fixture, incumbent, _ *process) {
		running := slices.Clone(f.processes)
		for height := uint64(2); len(running) > 1; height++ {
			running = slices.DeleteFunc(running, func(p *process) bool { return p == incumbent })
			f.RequireNoError(incumbent.stop())
			f.requireTakeover(time.Now(), running...)
			incumbent = f.process
			time.Sleep(20 * time.Second)
			if slices.ContainsFunc(running, func(p *process) bool { return p.isStandby() == (p == incumbent) }) {
				t.Fatal("the first producer to take over is not the only active one")
			}
			f.submitData(fmt.Sprint(height), http.StatusOK, height)
		}
	})
}

// Clients repeat each key at every producer, while the producers crash, lose their disks and are cut off at random.
func TestRandomFailoversGiveEachKeyAndHeightOneReceipt(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runStandbyTest(t, 2, func(t *testing.T, f *fixture, _, _ *process) {
				random, producers := rand.New(rand.NewPCG(seed, 0)), slices.Clone(f.processes)
				var receipts, owners sync.Map // from a key to its blocklog.ID, and from a height to its key
				submitKey := func(ctx context.Context, p *process, key string) (hasReceipt bool) {
					recorder := httptest.NewRecorder()
					p.runtime.Mux.ServeHTTP(recorder, newKeyedSubmission(key, key).WithContext(ctx))
					var receipt blocklog.ID
					if recorder.Code != http.StatusOK || json.Unmarshal(recorder.Body.Bytes(), &receipt) != nil {
						return false
					}
					if first, _ := receipts.LoadOrStore(key, receipt); first != receipt {
						t.Errorf("key %s has the receipts %v and %v", key, first, receipt)
					}
					if first, _ := owners.LoadOrStore(receipt.Height, key); first != key {
						t.Errorf("height %d has receipts for the keys %s and %s", receipt.Height, first, key)
					}
					return true
				}
				const keyCount = 24
				var submissions [3]sync.WaitGroup
				var contexts [3]context.Context
				var cancels [3]context.CancelFunc
				for index := range producers {
					contexts[index], cancels[index] = context.WithCancel(t.Context())
				}
				for step := range keyCount {
					for index, p := range producers {
						ctx := contexts[index]
						for _, key := range []int{step, random.IntN(step + 1)} {
							submissions[index].Go(func() { submitKey(ctx, p, fmt.Sprint(key)) })
						}
					}
					time.Sleep(time.Duration(random.IntN(3)) * 30 * time.Millisecond)
					index := slices.IndexFunc(producers, (*process).isActive)
					if index < 0 || random.IntN(4) == 0 {
						index = random.IntN(len(producers))
					}
					switch target, action := producers[index], random.IntN(4); action {
					case 0, 1:
						cancels[index]()
						submissions[index].Wait()
						f.RequireNoError(target.stop())
						contexts[index], cancels[index] = context.WithCancel(t.Context())
						producers[index] = f.startProducer(index, []string{target.runtime.DataDirectory, t.TempDir()}[action])
					case 2:
						target.mesh.BlockLinks(f.listServers(0, 3+random.IntN(4))...)
					}
					time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
					producers[random.IntN(len(producers))].mesh.SetDelay(20 * time.Millisecond)
				}
				for index, p := range producers {
					p.mesh.BlockLinks()
					submissions[index].Wait()
					cancels[index]()
				}
				time.Sleep(30 * time.Second)
				f.requireTakeover(time.Now(), producers...)
				for key := range keyCount {
					if !submitKey(t.Context(), f.process, fmt.Sprint(key)) {
						t.Errorf("key %d gets no receipt after the faults", key)
					}
				}
			})
		})
	}
}

func TestHeaderWithAnExtremeTermDoesNotBlockTheNextElection(t *testing.T) {
	for name, getTerm := range map[string]func() uint64{
		"Maximum":    func() uint64 { return math.MaxUint64 },
		"NextYear":   func() uint64 { return uint64(time.Now().AddDate(1, 0, 0).UnixMilli()) },
		"AtTheLimit": func() uint64 { return uint64(time.Now().UnixMilli()) },
	} {
		t.Run(name, func(t *testing.T) {
			runStandbyTest(t, 1, func(_ *testing.T, f *fixture, incumbent, standby *process) {
				f.RequireNoError(incumbent.stop())
				f.OfferHeader(f.newBlockInTerm(2, getTerm()))
				f.requireTakeover(time.Now(), standby)
				f.submitData("second", http.StatusOK, 3)
				f.submitWithKey("first", "first", http.StatusOK, 1)
			})
		})
	}
}

// preventVotes makes the signing records of nodes unwritable. The result undoes that.
func (f *fixture) preventVotes(nodes ...roster.NodeID) (restoreVoting func()) {
	f.makeUnwritable(storage.SigningRecordFileName, nodes...)
	return func() { f.RemovePath(storage.SigningRecordFileName, nodes...) }
}
