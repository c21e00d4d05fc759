package producer

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestCrashKeepsPendingBlockAtItsHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitData("certified", http.StatusOK, 1)
		f.dropsBlocks.Store(true)
		f.submitData("pending", http.StatusServiceUnavailable, 2)
		interrupted, err := f.producer.store.createUploadFile()
		f.requireNoError(err)
		f.requireNoError(interrupted.Close())
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[:2]...)
		f.restartProducer(f.copyDisk())
		f.dropsBlocks.Store(false)
		f.submitData("new", http.StatusOK, 3)
		f.submitData("pending", http.StatusOK, 2)
		f.requireIdle()
	})
}

func TestCorruptPendingBlockLeavesItsHeightUnused(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.dropsBlocks.Store(true)
		pending := f.submitData("pending", http.StatusServiceUnavailable, 1)
		path := f.producer.store.getBlockPath(blockFile{blockID: pending.blockID})
		f.requireNoError(os.WriteFile(path, []byte("corrupt"), 0o600))
		f.restartProducer(f.copyDisk())
		f.requireIdle()
		f.restartProducer(f.copyDisk())
		f.dropsBlocks.Store(false)
		f.submitData("pending", http.StatusOK, 2)
	})
}

func TestOldOrEmptyDiskContinuesAfterNetworkHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		oldDisk := f.copyDisk()
		f.submitData("second", http.StatusOK, 2)
		f.restartProducer(oldDisk)
		f.submitData("third", http.StatusOK, 3)
		f.AddUncertifiedSquare(4, f.ExtendData([]byte("uncertified")))
		f.restartProducer(t.TempDir())
		f.submitData("fifth", http.StatusOK, 5)
	})
}

func TestOldDiskAbandonsBlockWhoseHeightIsDecided(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.dropsBlocks.Store(true)
		f.submitData("pruned", http.StatusServiceUnavailable, 1)
		f.submitData("superseded", http.StatusServiceUnavailable, 2)
		f.AddBlock(2, []byte("other"))
		f.PruneThrough(1)
		f.restartProducer(f.copyDisk())
		time.Sleep(maxRetryDelay)
		f.dropsBlocks.Store(false)
		f.submitData("superseded", http.StatusOK, 3)
		f.requireIdle()
	})
}

func TestEmptyDiskLeavesNoHeightUnusedWhileStorageNodeIsDown(t *testing.T) {
	for _, knownCount := range []uint64{0, pipelineDepth} {
		t.Run(fmt.Sprint("KnownHeaders", knownCount), func(t *testing.T) {
			runProducerTest(t, Options{CertifyTimeout: time.Second}, func(t *testing.T, f *fixture) {
				f.submitData("certified", http.StatusOK, 1)
				f.dropsBlocks.Store(true)
				for index := range uint64(pipelineDepth) {
					data := fmt.Sprint("pending ", index)
					f.submitData(data, http.StatusServiceUnavailable, index+2)
					if index < knownCount {
						f.AddUncertifiedSquare(index+2, f.ExtendData([]byte(data)))
					}
				}
				f.submitData("beyond the pipeline", http.StatusServiceUnavailable, 0)
				f.SetFault(retrievaltest.FaultCrashed, f.Storage[0])
				// The higher headers reached no server, so their heights are free again.
				delete(f.headers, 2+knownCount)
				f.restartProducer(t.TempDir())
				time.Sleep(5 * time.Second)
				f.dropsBlocks.Store(false)
				f.submitData("after the disk loss", http.StatusOK, 2+knownCount)
			})
		})
	}
}

func TestHeadersRecoveredAfterStartAreNotSignedAgain(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.AddUncertifiedSquare(3, f.ExtendData([]byte("offered by a light node")))
		time.Sleep(2 * heightPollInterval)
		synctest.Wait() // The poll at this instant would otherwise race with AddBlock.
		f.submitData("first", http.StatusOK, 4)

		f.AddBlock(5, []byte("recovered after the first certificate"))
		f.AddBlock(9, []byte("recovered head"))
		f.dropsBlocks.Store(true)
		f.submitData("second", http.StatusServiceUnavailable, 10)
		f.dropsBlocks.Store(false)
		f.submitData("second", http.StatusOK, 10)
	})
}

func TestNothingIsSignedBeforeQuorumAnswers(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		f.SetFault(retrievaltest.FaultEmptyDisk, f.Storage[:3]...)
		f.restartProducer(t.TempDir())
		f.submitData("second", http.StatusServiceUnavailable, 0)
		f.sendRequest(newRequest(http.MethodGet, "/readyz", nil), http.StatusServiceUnavailable)
		f.SetFault(retrievaltest.FaultNone, f.Storage...)
		f.submitData("second", http.StatusOK, 2)
		f.sendRequest(newRequest(http.MethodGet, "/readyz", nil), http.StatusOK)
	})
}

func TestOldDisksOfProducerAndStorageNodesWaitForRelays(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		oldDisk := f.copyDisk()
		f.submitData("acknowledged", http.StatusOK, 2)
		f.SetLostHeader(f.headers[2])
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		f.SetFault(retrievaltest.FaultOldDisk, f.Storage[2:]...)
		relays := f.Servers[len(f.Storage):]
		f.SetFault(retrievaltest.FaultOldDisk, relays[:len(relays)/2]...)
		f.restartProducer(oldDisk)
		f.submitData("third", http.StatusServiceUnavailable, 0)
		f.SetFault(retrievaltest.FaultNone, relays[len(relays)/2])
		f.submitData("third", http.StatusOK, 3)
	})
}

func TestProducerStartsWithHalfOrAllOfTheRelaysDown(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		for index, downCount := range []int{3, 6} {
			f.SetFault(retrievaltest.FaultCrashed, f.Servers[len(f.Storage):][:downCount]...)
			f.restartProducer(f.copyDisk())
			f.submitData(fmt.Sprint("block ", index), http.StatusOK, uint64(index+1))
		}
	})
}

func TestRefusalNamesTheMembersThatTheProducerWaitsFor(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		requireCause := func(refusal reply, expected string) {
			t.Helper()
			if !strings.Contains(refusal.Error, expected) {
				t.Errorf("error is %q, expected it to contain %q", refusal.Error, expected)
			}
		}
		const eitherRole = "1 more of the storage nodes storage-4, storage-5, or for 1 more of the relay nodes relay-0, relay-1, relay-2"
		f.SetFault(retrievaltest.FaultCrashed, f.Servers[4:9]...)
		requireCause(f.submitData("unconfirmed", http.StatusServiceUnavailable, 1), eitherRole)
		f.restartProducer(f.copyDisk())
		requireCause(f.submitData("during the start", http.StatusServiceUnavailable, 0), eitherRole)
		f.SetFault(retrievaltest.FaultEmptyDisk, f.Storage[:4]...)
		requireCause(f.submitData("before storage nodes catch up", http.StatusServiceUnavailable, 0),
			"1 more of the storage nodes storage-4, storage-5, or for 2 more of the relay nodes relay-0, relay-1, relay-2")

		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.submitData("unconfirmed", http.StatusOK, 1)
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[:3]...)
		f.dropsBlocks.Store(true)
		requireCause(f.submitData("uncertified", http.StatusServiceUnavailable, 2), "1 more of the storage nodes storage-0, storage-1, storage-2")
	})
}

func TestRestoredCertificateGetsNoReceiptIfItsHeightWasReused(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.failsConfirmations.Store(true)
		f.submitData("unconfirmed", http.StatusServiceUnavailable, 1)
		time.Sleep(time.Second)
		oldDisk := f.copyDisk()

		f.failsConfirmations.Store(false)
		f.AddBlock(1, []byte("acknowledged by a producer with an empty disk"))
		f.restartProducer(oldDisk)
		f.submitData("unconfirmed", http.StatusServiceUnavailable, 0)
		f.submitData("unconfirmed", http.StatusOK, 2)
	})
}

func TestCorruptLastHeightIsRepairedFromNetwork(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		for index, content := range [][]byte{nil, encodeLastHeight(7)[:5], make([]byte, 4), make([]byte, 13)} {
			disk := f.copyDisk()
			f.requireNoError(os.WriteFile(filepath.Join(disk, lastHeightName), content, 0o600))
			f.restartProducer(disk)
			f.submitData(fmt.Sprint("block ", index), http.StatusOK, uint64(index+2))
		}
	})
}

func TestBlockAtContestedHeightIsCertifiedAtNewHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitData("first block after every disk was erased", http.StatusOK, 1)
		for height := uint64(2); height <= 10; height++ {
			f.AddUncertifiedSquare(height, f.ExtendData([]byte("offered by an old light node")))
		}
		f.contestedHeight.Store(2)
		f.submitData("second", http.StatusOK, 11)
		f.requireIdle()
	})
}

func TestRestartRemembersCertificateThatEveryServerLost(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitData("block", http.StatusOK, 1)
		time.Sleep(time.Second)
		f.SetFault(retrievaltest.FaultEmptyDisk, f.Servers...)
		f.restartProducer(f.copyDisk())
		if f.latestCertified != f.headers[1] {
			t.Errorf("the sender announces height %d, expected 1", f.latestCertified.Height)
		}
	})
}

func TestStartNamesInvalidConfiguration(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		newerDisk := f.copyDisk()
		newerContent := wire.AppendChecksum([]byte{lastHeightVersion + 1})
		f.requireNoError(os.WriteFile(filepath.Join(newerDisk, lastHeightName), newerContent, 0o600))
		f.requireNoError(f.stopProducer())
		for expected, err := range map[string]error{
			lastHeightName:    f.startProducer(newerDisk, Options{}),
			"certify timeout": f.startProducer(t.TempDir(), Options{CertifyTimeout: -1}),
			"pending limit":   f.startProducer(t.TempDir(), Options{MaxPendingBytes: testMaxBlockSize - 1}),
		} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected it to name %q", err, expected)
			}
		}
	})
}

func FuzzDecodeLastHeight(f *testing.F) {
	f.Add(encodeLastHeight(7))
	f.Add(append(encodeLastHeight(7)[:9], 0, 0, 0, 0))
	f.Fuzz(func(t *testing.T, content []byte) {
		if height, err := decodeLastHeight(content); err == nil && !bytes.Equal(encodeLastHeight(height), content) {
			t.Fatalf("%x was accepted as height %d", content, height)
		}
	})
}

func FuzzParseBlockName(f *testing.F) {
	var blocks store
	f.Add(blocks.getBlockPath(blockFile{blockID{7, header.Hash{1}}, keyDigest{}}))
	f.Add(blocks.getBlockPath(blockFile{blockID{7, header.Hash{1}}, keyDigest{2}}))
	f.Fuzz(func(t *testing.T, name string) {
		if id, isBlock := parseBlockName(name); isBlock {
			if repeated, isBlock := parseBlockName(blocks.getBlockPath(id)); !isBlock || repeated != id {
				t.Fatalf("name of %v parses as %v", id, repeated)
			}
		}
	})
}
