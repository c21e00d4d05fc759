package producer_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/term"
)

func TestOldOrEmptyDiskContinuesAboveEveryHeader(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		oldDisk := f.copyDisk()
		f.submitData("second", http.StatusOK, 2)
		f.restartProducer(oldDisk)
		f.submitData("third", http.StatusOK, 3)
		f.RequireNoError(f.stop())
		f.OfferHeader(f.NewBlock(4, 0))
		f.restartProducer(t.TempDir())
		f.submitData("fifth", http.StatusOK, 5)
	})
}

func TestKeySurvivesTheLossOfTheProducersDisk(t *testing.T) {
	runOnEveryRoute(t, setup{}, func(t *testing.T, f *fixture) {
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.StopNodes(f.Storage[:2]...)
		f.submitWithKey("block", "second", http.StatusOK, 2)
		f.submitWithoutReceipt("block", "unsent")
		f.startServers(f.Storage[:2]...)
		f.WaitUntilReady(f.Storage...)
		time.Sleep(5 * time.Second) // The late receipts below need the repaired shards.
		f.StopNodes(f.Storage[4:]...)
		f.restartProducer(t.TempDir())
		f.submitWithKey("other block", "key", http.StatusUnprocessableEntity, 0)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.submitData("block", http.StatusOK, 4)
		f.restartProducer(f.copyDisk())
		var retries sync.WaitGroup
		for range 3 {
			retries.Go(func() { f.submitWithKey("block", "second", http.StatusOK, 2) })
		}
		retries.Wait()
		f.submitWithKey("block", "unsent", http.StatusOK, 3)
		f.requireIdle()
	})
}

func TestKeyOfAnUncertifiedBlockSurvivesTheLossOfTheProducersDisk(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.mesh.BlockLinks(f.Storage[1:]...) // The servers get the header, and too few rows.
		f.submitWithKey(strings.Repeat("block", 10_000), "key", http.StatusServiceUnavailable, 1)
		f.RequireNoError(f.startProcess(t.TempDir()))
		f.processes[0].mesh.BlockLinks(f.listServers(0, 6)...)
		f.waitUntilProducerIsReady()
		f.submitWithKey("other block", "other key", http.StatusOK, 2)
		f.submitWithKey(strings.Repeat("block", 10_000), "key", http.StatusOK, 1)
		f.requireHeaderCount(1, 1)
	})
}

func TestOldDiskDoesNotReuseAReceiptThatWasSentAfterItsBackup(t *testing.T) {
	for name, isCertified := range map[string]bool{"Pending": false, "Certified": true} {
		for _, key := range []string{"", "key"} {
			t.Run(name+key, func(t *testing.T) {
				runProducerTest(t, func(_ *testing.T, f *fixture) {
					submitBlock := func(expectedStatus int) {
						if key == "" {
							f.submitData("block", expectedStatus, 1)
						} else {
							f.submitWithKey("block", key, expectedStatus, 1)
						}
					}
					endOutage := f.startOutage()
					submitBlock(http.StatusServiceUnavailable)
					oldDisk := f.copyDisk()
					if endOutage(); isCertified {
						time.Sleep(5 * time.Second)
						oldDisk = f.copyDisk()
					}
					submitBlock(http.StatusOK)
					f.restartProducer(oldDisk)
					f.restartProducer(f.copyDisk())
					f.submitData("block", http.StatusOK, 2)
					if key != "" {
						submitBlock(http.StatusOK)
					}
				})
			})
		}
	}
}

func TestBackupOfABlockInFlightDoesNotReuseItsReceipt(t *testing.T) {
	for name, key := range map[string]string{"WithoutKey": "", "WithKey": "key"} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(_ *testing.T, f *fixture) {
				endOutage := f.startOutage()
				var submission sync.WaitGroup
				submission.Go(func() {
					if key == "" {
						f.submitData("block", http.StatusOK, 1)
					} else {
						f.submitWithKey("block", key, http.StatusOK, 1)
					}
				})
				time.Sleep(100 * time.Millisecond)
				oldDisk := f.copyDisk()
				endOutage()
				submission.Wait()
				f.restartProducer(oldDisk)
				f.submitData("block", http.StatusOK, 2)
			})
		})
	}
}

func TestOldDiskDoesNotRenewAReceiptThatItsKeyHasReplaced(t *testing.T) {
	runOnEveryRoute(t, setup{configure: setRetention(2 * time.Minute)}, func(_ *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		oldDisk := f.copyDisk()
		time.Sleep(f.Network.Retention / 4)
		f.submitWithKey("block", "key", http.StatusOK, 2)
		f.restartProducer(oldDisk)
		f.submitWithKey("block", "key", http.StatusOK, 2)
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "key", http.StatusOK, 2)
	})
}

func TestUnpublishedBlocksOfAnOldDiskGetNeitherAUsedHeightNorADuplicate(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		endOutage := f.startOutage()
		f.submitWithKey("other block", "other key", http.StatusServiceUnavailable, 1)
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 2)
		oldDisk := f.copyDisk()
		f.RequireNoError(f.stop())
		endOutage()
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		receipt := f.submitWithKey("block", "key", http.StatusOK, 1)
		f.restartProducer(oldDisk)
		if status := f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK); !status.Certified || status.ID != receipt.ID {
			t.Errorf("status is %s, expected certified block %v", status.recorder.Body, receipt.ID)
		}
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.submitWithKey("other block", "other key", http.StatusOK, 3)
		f.requireHeaderCount(1, 1)
		f.requireHeaderCount(2, 0)
		f.requireIdle()
	})
}

// Storage nodes and relays 0 to 3 witness a block. Then 0 and 1 of each role are down, and 2 and 3 have empty disks.
func TestHeightAndKeySurviveOldDisksOfAThirdOfEachRoleAndOfTheProducer(t *testing.T) {
	for name, hasReceipt := range map[string]bool{"Receipt": true, "OnlyCertificate": false} {
		for _, returning := range []roster.NodeID{{Role: roster.RoleStorage}, {Role: roster.RoleRelay}} {
			t.Run(name+"/"+returning.String(), func(t *testing.T) {
				runOnEveryRoute(t, setup{}, func(t *testing.T, f *fixture) {
					if f.StopNodes(f.listServers(4, 6)...); hasReceipt {
						f.submitWithKey("block", "key", http.StatusOK, 1)
					} else {
						f.submitWithoutReceipt("block", "key")
					}
					f.RequireNoError(f.stop())
					f.StopNodes(f.listServers(0, 2)...)
					f.eraseServers(f.listServers(2, 4)...)
					f.startServers(f.listServers(4, 6)...)
					f.restartProducer(t.TempDir())
					time.Sleep(10 * time.Second)
					f.submitData("second", http.StatusServiceUnavailable, 0) // No running server has the header.
					f.startServers(returning)
					f.waitUntilProducerIsReady()
					if f.setup.route.isBlob && returning.Role == roster.RoleRelay { // A blob's key is in the block, which only absent nodes have.
						f.submitWithKey("other block", "key", http.StatusServiceUnavailable, 0)
						f.startServers(f.Storage[:2]...)
						time.Sleep(2 * time.Second)
					}
					f.submitWithKey("other block", "key", http.StatusUnprocessableEntity, 0)
					f.submitData("second", http.StatusOK, 2)
				})
			})
		}
	}
}

// 4 storage nodes and 3 relays could make a block available, and a later start quorum could miss all of them.
func TestBlockIsNotDispersedWithoutAWitnessQuorum(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		f.StopNodes(slices.Concat(f.Storage[4:], f.Relays[3:])...)
		synctest.Wait()
		hash := f.submitData("block", http.StatusServiceUnavailable, 1).Hash
		time.Sleep(20 * time.Second)
		f.requireHeaderCount(1, 0)
		f.startServers(f.Relays[3])
		f.WaitForCertificate(storagetest.Block{Hash: hash})
	})
}

func TestKeyAndTermSurviveTheReplacementOfEveryDiskInTurn(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.RequireNoError(f.stop())
		for index := range 6 {
			f.eraseServers(f.listServers(index, index+1)...)
			time.Sleep(5 * time.Second)
		}
		f.StopNodes(f.listServers(0, 6)...)
		f.startServers(f.listServers(0, 6)...)
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.submitData("second", http.StatusOK, 2)
		if signed := f.findHeaders(2)[0]; signed.Term != 2 {
			t.Errorf("the second process has term %d, expected 2", signed.Term)
		}
	})
}

func TestOnlyAProducerWithItsOwnDiskRestartsWithAThirdOfEachRoleDown(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.StopNodes(f.listServers(4, 6)...)
		f.submitData("first", http.StatusOK, 1)
		f.restartProducer(f.copyDisk())
		f.submitData("second", http.StatusOK, 2)
		f.restartProducer(t.TempDir())
		f.submitData("third", http.StatusServiceUnavailable, 0)
		f.startServers(f.Relays[4])
		f.submitData("third", http.StatusOK, 3)
	})
}

func TestProducerStartsWithHalfOrAllOfTheRelaysDown(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		for index, downCount := range []int{3, 6} {
			f.StopNodes(f.Relays[:downCount]...)
			f.restartProducer(f.copyDisk())
			f.submitData(fmt.Sprint("block ", index), http.StatusOK, uint64(index+2))
		}
	})
}

func TestPrunedHeightIsNotSignedAgain(t *testing.T) {
	runCustomTest(t, setup{configure: setRetention(10 * time.Second)}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		f.RequireNoError(f.stop())
		time.Sleep(time.Minute)
		f.requireHeaderCount(1, 0)
		f.StopNodes(f.listServers(0, 1)...)
		f.eraseServers(f.listServers(1, 3)...)
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		f.submitData("second", http.StatusOK, 2)
	})
}

func TestProducerContinuesAfterEveryServerLostItsDisk(t *testing.T) {
	for name, isRestarted := range map[string]bool{"Running": false, "Restarted": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(_ *testing.T, f *fixture) {
				f.RequireNoError(f.stop())
				f.OfferHeader(f.NewBlock(header.HeightWindow/2, 0))
				f.restartProducer(f.copyDisk())
				for index := range uint64(20) {
					f.submitData(fmt.Sprint(index), http.StatusOK, header.HeightWindow/2+1+index)
				}
				if f.eraseServers(f.listServers(0, 6)...); isRestarted {
					f.restartProducer(f.copyDisk())
				}
				f.WaitUntilReady(f.Storage...)
				f.submitData("after the loss", http.StatusOK, header.HeightWindow/2+21)
			})
		})
	}
}

func TestProducerContinuesAboveHeadersThatLightNodesReturn(t *testing.T) {
	for name, delay := range map[string]time.Duration{"BeforeItsElection": 4 * time.Second, "AfterItsElection": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(t *testing.T, f *fixture) {
				f.RequireNoError(f.stop())
				f.eraseServers(f.listServers(0, 6)...)
				f.RequireNoError(f.startProcess(t.TempDir()))
				time.Sleep(delay)
				f.OfferCertifiedHeader(f.newBlockInTerm(8, 7))
				time.Sleep(2 * time.Second)
				f.submitData("new", http.StatusOK, 9)
				time.Sleep(time.Minute)
				f.OfferCertifiedHeader(f.NewBlock(20, 0))
				time.Sleep(6 * time.Second)
				f.submitData("newer", http.StatusOK, 21)
			})
		})
	}
}

// Light nodes return their headers and links in no order, so the first offer need not have the highest height.
func TestFirstOfferDoesNotEndTheWaitForLightNodes(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.RequireNoError(f.stop())
		f.eraseServers(f.listServers(0, 6)...)
		f.WaitUntilReady(f.Storage...)
		f.OfferCertifiedHeader(f.newBlockInTerm(8, 1))
		f.RequireNoError(f.startProcess(t.TempDir()))
		higher := f.newBlockInTerm(12, 1)
		time.AfterFunc(4*time.Second, func() { f.OfferCertifiedHeader(higher) })
		time.Sleep(3 * time.Second)
		f.submitData("new", http.StatusOK, 13)
	})
}

// Every disk is lost, which exceeds the faults that a receipt survives. The block of a waiting submission must still be certified.
func TestBlockMovesToANewHeightIfARecoveredBlockHasItsOwn(t *testing.T) {
	runCustomTest(t, setup{options: defaultOptions}, func(_ *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		f.mesh.BlockLinks(f.listServers(0, 6)...)
		f.OfferCertifiedHeader(f.NewBlock(2, 0))
		time.AfterFunc(time.Second, func() { f.mesh.BlockLinks() })
		f.submitWithKey("second", "key", http.StatusOK, 3)
		f.restartProducer(f.t.TempDir())
		f.submitWithKey("second", "key", http.StatusOK, 3)
	})
}

func TestOldDiskDoesNotRenewAReceiptThatWasSentAndThenReplaced(t *testing.T) {
	runOnEveryRoute(t, setup{configure: setRetention(4 * time.Minute)}, func(_ *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		time.Sleep(time.Second)
		oldDisk := f.copyDisk()
		f.submitWithKey("block", "key", http.StatusOK, 1)
		time.Sleep(f.Network.Retention/4 + time.Second)
		f.submitWithKey("block", "key", http.StatusOK, 2)
		f.restartProducer(oldDisk)
		f.submitWithKey("block", "key", http.StatusOK, 2)
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "key", http.StatusOK, 2)
	})
}

func TestRestoredCertificateGetsNoReceiptIfItsHeightWasReused(t *testing.T) {
	for name, isRestarted := range map[string]bool{"Running": false, "Restarted": true} {
		t.Run(name, func(t *testing.T) {
			runOnEveryRoute(t, setup{}, func(_ *testing.T, f *fixture) {
				f.submitWithoutReceipt("block", "key")
				time.Sleep(time.Second)
				disk := f.copyDisk()
				f.RequireNoError(f.stop())
				f.eraseServers(f.listServers(0, 6)...)
				f.restartProducer(t.TempDir())
				f.waitUntilProducerIsReady()
				f.submitData("other block", http.StatusOK, 1)
				if f.restartProducer(disk); isRestarted {
					f.restartProducer(f.copyDisk())
				}
				request := newKeyedRequest(f.setup.route.getPath(), "block", "key")
				f.sendRequest(request, http.StatusServiceUnavailable)
				f.submitWithKey("block", "key", http.StatusOK, 2)
			})
		})
	}
}

func TestProducerRefusesADataDirectoryOfAnotherEpoch(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		directory := f.copyDisk()
		f.RequireNoError(f.stop())
		original, changed := f.Network, *f.Network
		changed.Epoch++
		f.Network = &changed
		rostertest.RequireMismatch(t, f.startProcess(directory), "epoch")
		f.Network = original
	})
}

func TestHeightIsNotReusedIfOnlyAStorageQuorumCouldWrite(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		synctest.Wait() // Nodes that the receipt did not wait for may still be writing.
		for _, node := range f.Storage[4:] {
			for _, name := range []string{storage.SigningRecordFileName, term.FileName} {
				f.RemovePath(name, node)
				f.RequireNoError(os.Symlink(name, f.GetPath(node, name)))
			}
		}
		f.submitData("second", http.StatusOK, 2)
		f.RequireNoError(f.stop())
		f.StopNodes(f.Storage[:2]...)
		f.eraseServers(f.Storage[2:4]...)
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		f.submitData("third", http.StatusServiceUnavailable, 3)
	})
}

// A late receipt has a mixed quorum. Then a third of the storage nodes lose the renewal with their disks.
func TestKeyOfALateReceiptSurvivesOldDisksOfAThird(t *testing.T) {
	runOnEveryRoute(t, setup{configure: setRetention(4 * time.Minute)}, func(t *testing.T, f *fixture) {
		for range 4 {
			f.submitWithoutReceipt("block", "key")
			time.Sleep(16 * time.Second)
		}
		synctest.Wait()
		backups := []string{t.TempDir(), t.TempDir()}
		for index, backup := range backups {
			f.RequireNoError(os.CopyFS(backup, os.DirFS(f.GetPath(f.Storage[index]))))
		}
		f.StopNodes(f.Storage[4:]...)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.RequireNoError(f.stop())
		f.StopNodes(f.Storage[:2]...)
		for index, backup := range backups {
			f.RemovePath("", f.Storage[index])
			f.RequireNoError(os.CopyFS(f.GetPath(f.Storage[index]), os.DirFS(backup)))
		}
		f.startServers(slices.Concat(f.Storage[:2], f.Storage[4:])...)
		f.WaitUntilReady(f.Storage...)
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

// The block is certified while its producer is down, and the client retries after a quarter of the retention period.
func TestKeyOfAnUnsentReceiptSurvivesTheLossOfTheDisk(t *testing.T) {
	runOnEveryRoute(t, setup{configure: setRetention(4 * time.Minute)}, func(t *testing.T, f *fixture) {
		for range 4 {
			f.submitWithoutReceipt("block", "key")
			time.Sleep(16 * time.Second)
		}
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}
