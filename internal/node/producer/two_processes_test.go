package producer_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

func (f *fixture) requireReadyProcesses(expected ...*process) {
	f.t.Helper()
	for index, p := range f.processes {
		if isReady := p.isReady(); isReady != slices.Contains(expected, p) {
			f.t.Fatalf("process %d has isReady = %t, expected the opposite", index, isReady)
		}
	}
}

func TestSecondProcessTakesOverOnlyAfterTheFirstHasEnded(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		first := f.process
		f.RequireNoError(f.startProcess(t.TempDir()))
		for index := range uint64(12) {
			time.Sleep(5 * time.Second)
			f.requireReadyProcesses(first)
			f.sendRequestTo(first, newKeyedSubmission("block", fmt.Sprint(index)), http.StatusOK)
		}
		f.submitData("refused", http.StatusServiceUnavailable, 0)
		f.RequireNoError(first.stop())
		time.Sleep(16 * time.Second)
		f.requireReadyProcesses(f.process)
		f.submitWithKey("block", "11", http.StatusOK, 12)
		f.submitData("new", http.StatusOK, 13)
		if signed := f.findHeaders(13)[0]; signed.Term != 2 {
			t.Errorf("the second process has term %d, expected 2", signed.Term)
		}
	})
}

// The first process signs two heights while it is cut off. Its replacement gives the first to the same key as the second.
func TestResumedProcessPublishesNoUsedHeightAndDuplicatesNoKey(t *testing.T) {
	runCustomTest(t, setup{options: producer.Options{CertifyTimeout: time.Minute}}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		stalled := f.process
		stalled.mesh.BlockLinks(f.listServers(0, 6)...)
		var submissions sync.WaitGroup
		for _, expected := range []struct {
			key    string
			height uint64
		}{{"only stalled", 4}, {"both", 2}} {
			submissions.Go(func() {
				if receipt := f.sendRequestTo(stalled, newKeyedSubmission(expected.key, expected.key), http.StatusOK); receipt.Height != expected.height {
					t.Errorf("key %q has height %d, expected %d", expected.key, receipt.Height, expected.height)
				}
			})
			synctest.Wait()
		}
		f.RequireNoError(f.startProcess(t.TempDir()))
		f.submitWithKey("both", "both", http.StatusOK, 2)
		f.RequireNoError(f.stop())
		stalled.mesh.BlockLinks()
		submissions.Wait()
		f.process = stalled
		for height := range uint64(5) {
			f.requireHeaderCount(height+1, []int{1, 1, 0, 1, 0}[height])
		}
		f.requireIdle()
	})
}

// Only a minority has a header of term 1 when term 2 starts. It spreads afterwards, with all its rows.
func TestHeaderThatTheNextTermHasMissedIsNeverCertified(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		f.RequireNoError(f.stop())
		f.restartProducer(t.TempDir())
		f.RequireNoError(f.stop())
		missed := f.newBlockInTerm(2, 1)
		f.StopNodes(f.Relays[0])
		f.StartCustomNode(f.Relays[0], func(*service.Runtime) []func(context.Context) error { return nil })
		var rows []square.HalfRow
		for index := range missed.Square.Geometry().K {
			rows = append(rows, missed.Square.HalfRow(index))
		}
		for _, node := range f.Storage {
			f.GetRuntime(f.Relays[0]).Mesh.Send(node, dispersalproto.KindRows, transport.PriorityLow, dispersalproto.EncodeRows(missed.Header, 0, rows...))
		}
		f.WaitForCustody(missed, f.Storage...) // Every storage node has verified it.
		f.restartProducer(t.TempDir())
		time.Sleep(20 * time.Second)
		if f.IsCertified(missed) {
			t.Error("the header of term 1 is certified at a height of term 2")
		}
		f.submitData("second", http.StatusOK, 3)
	})
}

func TestProcessesThatStartTogetherElectOne(t *testing.T) {
	for _, processCount := range []int{2, 3} {
		t.Run(fmt.Sprint(processCount), func(t *testing.T) {
			runProducerTest(t, func(t *testing.T, f *fixture) {
				f.submitData("first", http.StatusOK, 1)
				f.StopNodes(f.listServers(0, 6)...)
				for range processCount - 1 {
					f.RequireNoError(f.startProcess(f.copyDisk()))
				}
				time.Sleep(30 * time.Second)
				for index, server := range f.listServers(0, 6) { // The processes split the servers.
					f.StartNodes(server)
					f.processes[index%processCount].mesh.Redial(server)
					time.Sleep(100 * time.Millisecond)
				}
				f.waitForProcess(3*time.Minute, func() bool { return slices.ContainsFunc(f.processes, (*process).isReady) })
				time.Sleep(20 * time.Second)
				f.process = f.processes[slices.IndexFunc(f.processes, (*process).isReady)]
				for range 12 {
					f.requireReadyProcesses(f.process)
					time.Sleep(5 * time.Second)
				}
				f.submitData("second", http.StatusOK, 2)
			})
		})
	}
}

func (f *fixture) waitForProcess(timeout time.Duration, condition func() bool) {
	f.t.Helper()
	start := time.Now()
	for ; !condition(); time.Sleep(time.Second) {
		if time.Since(start) > timeout {
			f.t.Fatalf("no process has won a term within %s", timeout)
		}
	}
	f.t.Logf("elected after %s", time.Since(start))
}

func TestProcessThatCannotWorkReleasesItsServers(t *testing.T) {
	for name, blockProcess := range map[string]func(*fixture){
		"LinkedToAMinority":       func(f *fixture) { f.mesh.BlockLinks(slices.Concat(f.Storage[3:], f.Relays)...) },
		"LinkedToAMajority":       func(f *fixture) { f.mesh.BlockLinks(f.Storage[3:]...) },
		"EmptyDiskWithThirdsDown": func(f *fixture) { f.StopNodes(f.listServers(4, 6)...); f.restartProducer(f.t.TempDir()) },
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(_ *testing.T, f *fixture) {
				f.submitData("first", http.StatusOK, 1)
				disk := f.copyDisk()
				blockProcess(f)
				time.Sleep(time.Minute)
				f.RequireNoError(f.startProcess(disk))
				f.waitForProcess(3*time.Minute, f.isReady)
				f.submitData("second", http.StatusOK, 2)
			})
		})
	}
}

func TestBlockedProcessesConvergeWhenServersReturnSlowly(t *testing.T) {
	for _, processCount := range []int{2, 3} {
		for _, interval := range []time.Duration{0, 4 * time.Second, 15 * time.Second} {
			t.Run(fmt.Sprint(processCount, "/", interval), func(t *testing.T) {
				runProducerTest(t, func(_ *testing.T, f *fixture) {
					f.submitData("first", http.StatusOK, 1)
					disk, startQuorum := f.copyDisk(), slices.Concat(f.Storage[:4], f.Relays[:5])
					f.StopNodes(slices.Concat(f.Storage[4:], f.Relays[3:])...)
					f.restartProducer(disk)
					for range processCount - 1 {
						time.Sleep(50 * time.Second)
						f.RequireNoError(f.startProcess(f.copyDisk()))
					}
					time.Sleep(50 * time.Second)
					f.StopNodes(slices.Concat(f.Storage[:4], f.Relays[:3])...)
					for _, index := range rand.New(rand.NewPCG(uint64(processCount), uint64(interval))).Perm(len(startQuorum)) {
						time.Sleep(interval)
						f.StartNodes(startQuorum[index])
					}
					f.waitForProcess(90*time.Second, func() bool { return slices.ContainsFunc(f.processes[1:], (*process).isReady) })
				})
			})
		}
	}
}

func TestProcessThatCannotWorkReleasesItsServersWithinAMinute(t *testing.T) {
	for name, blockProcess := range map[string]func(*fixture){
		"Minority":  func(f *fixture) { f.mesh.BlockLinks(slices.Concat(f.Storage[3:], f.Relays)...) },
		"Majority":  func(f *fixture) { f.mesh.BlockLinks(f.Storage[3:]...) },
		"EmptyDisk": func(f *fixture) { f.StopNodes(f.listServers(4, 6)...); f.restartProducer(f.t.TempDir()) },
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(_ *testing.T, f *fixture) {
				f.submitData("first", http.StatusOK, 1)
				disk := f.copyDisk()
				blockProcess(f)
				time.Sleep(time.Minute)
				f.RequireNoError(f.startProcess(disk))
				f.waitForProcess(time.Minute, f.isReady)
			})
		})
	}
}

// The first process and a third of each role are cut off together.
func TestReplacedProcessGetsNoCertificateAtAUsedHeight(t *testing.T) {
	runCustomTest(t, setup{options: producer.Options{CertifyTimeout: time.Minute}}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		stalled, minority, majority := f.process, f.listServers(4, 6), f.listServers(0, 4)
		disk := f.copyDisk()
		stalled.mesh.BlockLinks(majority...)
		f.Hub.Partition(append(minority, f.Producer), append(majority, f.Producer))
		f.RequireNoError(f.startProcess(disk))
		f.mesh.BlockLinks(minority...)
		f.waitUntilProducerIsReady()
		receipt := f.submitWithKey("second", "second", http.StatusOK, 2)
		var submission sync.WaitGroup
		submission.Go(func() {
			f.sendRequestTo(stalled, newKeyedSubmission("stalled", "stalled"), http.StatusServiceUnavailable)
		})
		time.Sleep(5 * time.Second)
		f.Hub.Heal()
		submission.Wait()
		for _, signed := range f.findHeaders(2) {
			if signed.Hash() != receipt.Hash && f.IsCertified(storagetest.Block{Hash: signed.Hash()}) {
				t.Errorf("header %s of term %d is certified at height 2, beside %s", signed.Hash(), signed.Term, receipt.Hash)
			}
		}
	})
}

func TestProbesOfOneServerDoNotEndATerm(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		for index := range uint64(60) {
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, _ = f.GetRuntime(f.Storage[0]).Mesh.Request(ctx, f.Producer, 255, nil, 0)
			cancel()
			if index%10 == 0 {
				f.submitData(fmt.Sprint(index), http.StatusOK, index/10+1)
			}
		}
	})
}
