package producer_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/square"
)

func TestRepeatedSubmissionJoinsBlockThatIsRetriedUntilCertified(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		stopped := slices.Concat(f.Storage[4:], f.Relays[3:])
		isCertified := func() bool {
			return f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK).Certified
		}
		f.StopNodes(stopped...)
		f.submitData("block", http.StatusServiceUnavailable, 1)
		f.submitData("block", http.StatusServiceUnavailable, 1)
		if isCertified() {
			t.Error("height 1 is certified without a witness quorum")
		}
		f.startServers(stopped...)
		f.WaitUntil("height 1 is certified", isCertified)
		f.submitData("block", http.StatusOK, 1)
		f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/2", nil), http.StatusNotFound)
		f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/two", nil), http.StatusBadRequest)
		f.submitData("block", http.StatusOK, 2) // Its receipt was delivered, so this is a new block.
		f.requireIdle()
	})
}

func TestEachNewKeyMakesANewBlockAndKeepsItAcrossACrash(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		endOutage := f.startOutage()
		f.submitData("block", http.StatusServiceUnavailable, 1)
		for index := range uint64(3) {
			f.submitWithKey("block", fmt.Sprint(index), http.StatusServiceUnavailable, index+2)
		}
		f.restartProducer(f.copyDisk())
		endOutage()
		for index := range uint64(3) {
			f.submitWithKey("block", fmt.Sprint(index), http.StatusOK, index+2)
		}
		f.submitData("block", http.StatusOK, 1)
		f.requireIdle()
	})
}

func TestIdempotencyKeyReturnsFirstReceiptAfterCrash(t *testing.T) {
	for name, crashDelay := range map[string]time.Duration{"WithBlockFile": 0, "WithoutBlockFile": time.Second} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(_ *testing.T, f *fixture) {
				for range 2 {
					f.submitWithKey("block", "first", http.StatusOK, 1)
					f.submitWithKey("block", "second", http.StatusOK, 2)
					f.submitWithKey("block", "first", http.StatusOK, 1)
					f.submitWithKey("other block", "first", http.StatusUnprocessableEntity, 0)
					time.Sleep(crashDelay)
					f.restartProducer(f.copyDisk())
				}
				f.StopNodes(f.listServers(0, 6)...)
				f.restartProducer(f.copyDisk())
				f.submitWithKey("block", "first", http.StatusOK, 1) // A sent receipt needs no server.
			})
		})
	}
}

func TestDeliveredReceiptIsNotReusedAfterCrash(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitWithKey("block", "first", http.StatusOK, 1)
		f.restartProducer(f.copyDisk())
		if !f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK).Certified {
			t.Error("acknowledged height 1 is reported as uncertified")
		}
		f.submitWithKey("block", "second", http.StatusOK, 2)
		for _, height := range []uint64{3, 4} {
			f.restartProducer(f.copyDisk())
			f.submitData("block", http.StatusOK, height)
		}
		f.requireIdle()
	})
}

func TestUnsentReceiptSurvivesRestarts(t *testing.T) {
	for name, key := range map[string]string{"WithoutKey": "", "WithKey": "key"} {
		t.Run(name, func(t *testing.T) {
			runOnEveryRoute(t, setup{}, func(_ *testing.T, f *fixture) {
				f.submitWithoutReceipt("block", key)
				f.restartProducer(f.copyDisk())
				f.restartProducer(f.copyDisk())
				height := uint64(1)
				if key == "" && f.setup.route.isBlob { // Only a key names a blob across a restart.
					height++
				}
				if key == "" {
					f.submitData("block", http.StatusOK, height)
				} else {
					f.submitWithKey("block", key, http.StatusOK, height)
				}
				f.restartProducer(f.copyDisk())
				f.submitData("block", http.StatusOK, height+1)
			})
		})
	}
}

func TestReceiptForDisconnectedClientIsNotDelivered(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		ctx, disconnect := context.WithCancel(t.Context())
		defer disconnect()
		f.mesh.BlockLinks(f.Storage...)
		time.AfterFunc(time.Second, disconnect)
		f.sendRequest(newSubmission("block").WithContext(ctx), http.StatusServiceUnavailable)
		f.mesh.BlockLinks()
		time.Sleep(time.Second)
		f.submitData("block", http.StatusOK, 1)
	})
}

func TestReceiptsExpire(t *testing.T) {
	runOnEveryRoute(t, setup{configure: setRetention(time.Minute)}, func(t *testing.T, f *fixture) {
		f.submitWithKey("block", "first", http.StatusOK, 1)
		f.submitWithoutReceipt("unsent", "")
		f.submitWithKey("block", "second", http.StatusOK, 3)
		time.Sleep(f.Network.Retention / 3)
		if files, err := os.ReadDir(filepath.Join(f.runtime.DataDirectory, blocklog.ReceiptDirectoryName)); len(files) != 1 {
			t.Errorf("receipt files are %v with error %v, expected only the highest", files, err)
		}
		f.submitWithKey("block", "second", http.StatusOK, 4)
		f.submitData("unsent", http.StatusOK, 5)
		f.restartProducer(t.TempDir())
		f.submitWithKey("other block", "first", http.StatusOK, 6)
		f.submitWithKey("block", "second", http.StatusOK, 4)
	})
}

func TestReceiptAgesFromItsCertificate(t *testing.T) {
	runCustomTest(t, setup{configure: setRetention(time.Minute)}, func(_ *testing.T, f *fixture) {
		endOutage := f.startOutage()
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
		time.Sleep(f.Network.Retention / 2)
		endOutage()
		time.Sleep(5 * time.Second)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestRetriesAndRestartsRenewAnUnsentReceiptAndItsKeyAgesFromItsDelivery(t *testing.T) {
	runOnEveryRoute(t, setup{configure: setRetention(2 * time.Minute)}, func(t *testing.T, f *fixture) {
		for range 3 {
			f.submitWithoutReceipt("block", "key")
			time.Sleep(16 * time.Second)
		}
		disk := f.copyDisk()
		f.RequireNoError(f.stop())
		time.Sleep(20 * time.Second)
		f.restartProducer(disk)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		time.Sleep(20 * time.Second)
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

// The rounds of a late receipt take more than a quarter of the retention period. The highest receipt never expires, so there are two.
func TestReceiptDoesNotExpireWhileItsSubmissionWaits(t *testing.T) {
	runCustomTest(t, setup{options: defaultOptions, configure: setRetention(20 * time.Second)}, func(_ *testing.T, f *fixture) {
		f.StopNodes(f.Storage[4:]...)
		f.mesh.SetDelay(700 * time.Millisecond)
		var submissions sync.WaitGroup
		for index := range uint64(2) {
			submissions.Go(func() { f.submitWithKey("block", fmt.Sprint(index), http.StatusOK, index+1) })
			time.Sleep(100 * time.Millisecond)
		}
		submissions.Wait()
	})
}

func TestUnsentReceiptOfAPrunedBlockIsAbandoned(t *testing.T) {
	runOnEveryRoute(t, setup{}, func(_ *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		// Only the servers get the shorter retention.
		f.StopNodes(f.listServers(0, 6)...)
		shortened := *f.Network
		shortened.Retention, f.Network = 10*time.Second, &shortened
		f.startServers(f.listServers(0, 6)...)
		time.Sleep(time.Minute)
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 0)
		f.submitWithKey("block", "key", http.StatusOK, 2)
	})
}

func TestCertifiedBlockThatServersLostGetsItsReceiptOnlyAfterANewDispersal(t *testing.T) {
	runOnEveryRoute(t, setup{}, func(t *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		f.eraseServers(f.listServers(0, 6)...)
		f.WaitUntilReady(f.Storage...)
		if f.setup.route.isBlob { // A retry cannot supply its block.
			f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
			time.Sleep(sequencer.LostBlockTimeout) // Light nodes may rebuild it until then.
			f.submitWithKey("block", "key", http.StatusServiceUnavailable, 0)
			f.submitWithKey("block", "key", http.StatusOK, 2)
			if blobs := f.readBlobs(2, "alt-da"); len(blobs) != 1 {
				t.Errorf("height 2 has %d blobs, expected 1", len(blobs))
			}
			return
		}
		f.submitWithKey("block", "key", http.StatusOK, 1)
		extended, err := square.Extend([]byte("block"))
		f.RequireNoError(err)
		f.WaitForCustody(storagetest.Block{Header: f.findHeaders(1)[0], Square: extended}, f.Storage...)
	})
}
