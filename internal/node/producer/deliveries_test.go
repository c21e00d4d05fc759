package producer

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/reservation"
)

// submitWithoutReceipt leaves data certified at height 1, with an unsent receipt.
func (f *fixture) submitWithoutReceipt(data, key string) {
	f.failsConfirmations.Store(true)
	f.submitWithKey(data, key, http.StatusServiceUnavailable, 1)
	f.failsConfirmations.Store(false)
}

func TestOldDiskDoesNotRenewAReceiptThatItsKeyHasReplaced(t *testing.T) {
	for name, isSent := range map[string]bool{"Unsent": false, "SentAfterTheBackup": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				f.Network.Retention = 4 * time.Minute
				f.restartProducer(f.copyDisk())
				f.submitWithoutReceipt("block", "key")
				time.Sleep(time.Second)
				oldDisk := f.copyDisk()
				if isSent {
					f.submitWithKey("block", "key", http.StatusOK, 1)
				}
				time.Sleep(f.producer.pending.maxReceiptAge + time.Second)
				f.submitWithKey("block", "key", http.StatusOK, 2)
				f.restartProducer(oldDisk)
				f.submitWithKey("block", "key", http.StatusOK, 2)
				f.restartProducer(f.copyDisk())
				f.submitWithKey("block", "key", http.StatusOK, 2)
			})
		})
	}
}

func TestResumedProcessReturnsTheReceiptThatItsReplacementSentForAKey(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		f.addDeliveredBlock(2, "block", "key")
		f.submitWithKey("block", "key", http.StatusOK, 2)
	})
}

func TestSentReceiptTakesPrecedenceOverAGreaterReservedHeightOfItsKey(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithKey("block", "key", http.StatusOK, 1)
		id := f.producer.computeBlockID(2, f.ExtendData([]byte("block")).Commitment())
		f.requireNoError(f.producer.storeReservation(t.Context(), id, []keyDigest{hashKey("key")}, time.Second))
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestDisconnectedProcessDoesNotReuseASentReceipt(t *testing.T) {
	for name, isRestarted := range map[string]bool{"Running": false, "Restarted": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				f.submitWithoutReceipt("block", "key")
				f.addDeliveredBlock(1, "block", "key")
				f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
				f.submitWithKey("block", "new key", http.StatusServiceUnavailable, 1)
				f.SetFault(retrievaltest.FaultNone, f.Servers...)
				if isRestarted {
					f.restartProducer(f.copyDisk())
				}
				f.submitWithKey("block", "new key", http.StatusOK, 2)
				f.submitWithKey("block", "key", http.StatusOK, 1)
			})
		})
	}
}

func TestSubmissionThatWaitsForAReconnectionDoesNotReuseASentReceipt(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitPendingBlock("block", "key")
		time.Sleep(retryPollInterval / 2)
		f.dropsBlocks.Store(false)
		f.addDeliveredBlock(1, "block", "key")
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		var submissions sync.WaitGroup
		submissions.Go(func() { f.submitWithKey("block", "new key", http.StatusServiceUnavailable, 0) })
		submissions.Go(func() { f.submitData("block", http.StatusServiceUnavailable, 0) })
		submissions.Go(func() { f.submitWithKey("block", "key", http.StatusOK, 1) })
		time.Sleep(time.Second)
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		submissions.Wait()
		f.submitWithKey("block", "new key", http.StatusOK, 2)
	})
}

// The same bytes at the same height have the same header, so no server refuses the reservation.
func TestResumedProcessThatAssignsTheSameHeaderDoesNotReuseItsReceipt(t *testing.T) {
	for name, isDiskLost := range map[string]bool{"Running": false, "EmptyDisk": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				f.addDeliveredBlock(1, "block", "key")
				f.submitWithKey("block", "new key", http.StatusServiceUnavailable, 0)
				if isDiskLost {
					f.restartProducer(t.TempDir())
				}
				f.submitWithKey("block", "new key", http.StatusOK, 2)
				f.submitWithKey("block", "key", http.StatusOK, 1)
			})
		})
	}
}

func TestKeyThatJoinsDuringADeliverySurvivesTheLossOfTheProducersDisk(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		time.Sleep(time.Second)
		commitment := f.ExtendData([]byte("block")).Commitment()
		// The next store request is that of the delivered record.
		f.servers.isUnreachable = sync.OnceValue(func() bool {
			_, err := f.producer.pending.joinBlock(commitment, hashKey("joined"))
			return err != nil
		})
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.submitWithKey("block", "joined", http.StatusOK, 1)
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "joined", http.StatusOK, 1)
	})
}

// An earlier process crashed while it stored the delivered record.
func TestDeliveredRecordOfAMinorityIsStoredAgainBeforeTheReceipt(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		records := f.producer.signRecords(getBlockID(f.headers[1]), receipt{keys: []keyDigest{hashKey("key")}, isDelivered: true, certifiedAt: time.Now()})
		_, err := reservation.StoreRecords(t.Context(), f.servers, f.Storage[0], records)
		f.requireNoError(err)
		f.SetFault(retrievaltest.FaultCrashed, f.Servers[5:]...)
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[0])
		f.restartProducer(t.TempDir())
		time.Sleep(time.Second)
		if recovered := f.producer.reservations.ListRecords(1); !slices.ContainsFunc(recovered, func(record reservation.Record) bool { return record.IsDelivered }) {
			t.Errorf("a start quorum lists %+v, expected a delivered record", recovered)
		}
	})
}

func TestKeyOfABlockFileFromAnEarlierReleaseSurvivesTheLossOfTheProducersDisk(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.servers.isOldRelease.Store(true)
		f.submitPendingBlock("block", "key")
		disk := f.copyDisk()
		f.requireNoError(os.RemoveAll(filepath.Join(disk, "reservations-v1")))
		f.dropsBlocks.Store(false)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.servers.isOldRelease.Store(false)
		f.restartProducer(disk)
		f.submitWithKey("other block", "other key", http.StatusOK, 2)
		time.Sleep(time.Second)
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

// Only the records of the first submission remain, so an undelivered record does not show that its receipt is unsent.
func TestEmptyDiskDoesNotReuseAReceiptThatServersOfAnEarlierReleaseWitnessed(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		f.servers.isOldRelease.Store(true)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.servers.isOldRelease.Store(false)
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "new key", http.StatusOK, 2)
	})
}
