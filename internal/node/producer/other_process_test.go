package producer

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/reservation"
)

// addDeliveredBlock leaves the servers as another producer process does that has sent a receipt for data and key.
func (f *fixture) addDeliveredBlock(height uint64, data, key string) {
	digest, err := parseIdempotencyKey(http.Header{"Idempotency-Key": {key}}, f.producer.pending.hasKey)
	f.requireNoError(err)
	id := getBlockID(f.AddBlock(height, []byte(data)))
	records := f.producer.signRecords(id, receipt{keys: []keyDigest{digest}, isDelivered: true, certifiedAt: time.Now()})
	for _, node := range f.Servers {
		_, err := reservation.StoreRecords(f.t.Context(), f.producer.runtime.Mesh, node, records)
		f.requireNoError(err)
	}
}

func (f *fixture) requireNotDispersed(height uint64) {
	f.t.Helper()
	time.Sleep(2 * maxRetryDelay)
	f.requireIdle()
	if signed, isDispersed := f.headers[height]; isDispersed {
		f.t.Errorf("header %s was dispersed at height %d, expected none", signed.Hash(), height)
	}
}

func TestUnreservedBlockOfAnOldDiskDoesNotDuplicateItsKey(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[:3]...)
		f.submitWithKey("other block", "other key", http.StatusServiceUnavailable, 1)
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 2)
		oldDisk := f.copyDisk()
		f.requireNoError(f.stopProducer())
		f.SetFault(retrievaltest.FaultNone, f.Storage...)
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.restartProducer(oldDisk)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.requireNotDispersed(2)
	})
}

func TestReconnectedProcessDoesNotDuplicateAKey(t *testing.T) {
	for name, isPending := range map[string]bool{"PendingKey": true, "UnknownKey": false} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
				f.submitWithKey("other block", "other key", http.StatusServiceUnavailable, 1)
				if isPending {
					f.submitWithKey("block", "key", http.StatusServiceUnavailable, 2)
				}
				time.Sleep(retryPollInterval / 2)
				f.SetFault(retrievaltest.FaultNone, f.Servers...)
				f.addDeliveredBlock(1, "block", "key")
				f.submitWithKey("block", "key", http.StatusOK, 1)
				f.requireNotDispersed(2)
			})
		})
	}
}

func TestReceiptThatAnotherProcessSentIsNotReused(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		f.addDeliveredBlock(1, "block", "key")
		f.submitWithKey("block", "new key", http.StatusOK, 2)
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestRestartFetchesTheKeysOfSkippedHeights(t *testing.T) {
	for name, skippedHeight := range map[string]uint64{"FirstHeight": 1, "LaterHeight": 2} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				if skippedHeight > 1 {
					f.submitData("first", http.StatusOK, 1)
				}
				f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
				f.submitData("abandoned", http.StatusServiceUnavailable, skippedHeight)
				f.submitData("next", http.StatusServiceUnavailable, skippedHeight+1)
				time.Sleep(retryPollInterval / 2)
				f.SetFault(retrievaltest.FaultNone, f.Servers...)
				f.addDeliveredBlock(skippedHeight, "block", "key")
				f.submitData("next", http.StatusOK, skippedHeight+1)
				time.Sleep(2 * maxRetryDelay)
				f.restartProducer(f.copyDisk())
				f.submitWithKey("block", "key", http.StatusOK, skippedHeight)
			})
		})
	}
}

func TestRetryThatWaitsForItsHeightDuringAReconnectionDoesNotDuplicateItsKey(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		for index := range uint64(pipelineDepth) {
			f.submitData(fmt.Sprint("other block ", index), http.StatusServiceUnavailable, index+1)
		}
		var retry sync.WaitGroup
		retry.Go(func() { f.submitWithKey("block", "key", http.StatusOK, 1) })
		time.Sleep(time.Second + retryPollInterval/2)
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.addDeliveredBlock(1, "block", "key")
		// The last of the other blocks is settled before the retry continues.
		blocks := f.producer.pending.listBlocks()
		for _, block := range blocks[1:] {
			f.producer.reserveHeight(f.t.Context(), block, false, time.Second)
		}
		retry.Wait()
	})
}

func TestStatusOfAnUnreservedBlockDoesNotContradictAnotherProcess(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		expected := getBlockID(f.AddBlock(1, []byte("block of another process")))
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		f.submitData("block", http.StatusServiceUnavailable, 1)
		f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusServiceUnavailable)
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		if status := f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK); !status.Certified || status.blockID != expected {
			t.Errorf("status is %s, expected certified block %v", status.recorder.Body, expected)
		}
	})
}
