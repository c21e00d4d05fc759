package producer

import (
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// submitWithFailedDelivery leaves "block" certified at height 1, with an unsent receipt, and a delivered record for "key" on holders.
func (f *fixture) submitWithFailedDelivery(holders []roster.NodeID) {
	f.servers.failedDeliveryHolders.Store(&holders)
	f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
	f.servers.failedDeliveryHolders.Store(nil)
}

func TestRetryAfterARestartGetsAReceiptWhoseDeliveryFailedOnAMinority(t *testing.T) {
	for name, sendRetry := range map[string]func(*fixture){
		"NoKey":  func(f *fixture) { f.submitData("block", http.StatusOK, 1) },
		"NewKey": func(f *fixture) { f.submitWithKey("block", "new key", http.StatusOK, 1) },
		"SameKeyAfterMaxReceiptAge": func(f *fixture) {
			f.Network.Retention = 8 * time.Minute
			time.Sleep(f.Network.Retention / receiptAgeDivisor)
			f.restartProducer(f.copyDisk())
			f.submitWithKey("block", "key", http.StatusOK, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				for _, holders := range [][]roster.NodeID{f.Storage[:4], f.Storage[:2]} {
					f.submitWithFailedDelivery(holders)
					f.restartProducer(f.copyDisk())
				}
				sendRetry(f)
				f.restartProducer(f.copyDisk())
				f.submitData("block", http.StatusOK, 2)
			})
		})
	}
}

func TestCrashWhileTooFewServersCanWriteLeavesTheReceiptUnsent(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		for _, node := range f.Servers[4:9] {
			f.requireNoError(os.RemoveAll(f.servers.meshes[node].dataDirectory))
		}
		var submission sync.WaitGroup
		submission.Go(func() { f.submitData("block", http.StatusServiceUnavailable, 1) })
		time.Sleep(DefaultCertifyTimeout / 2)
		disk := f.copyDisk()
		submission.Wait()
		for _, node := range f.Servers[4:9] {
			f.requireNoError(os.Mkdir(f.servers.meshes[node].dataDirectory, 0o700))
		}
		f.restartProducer(disk)
		f.submitData("block", http.StatusOK, 1)
	})
}

func TestBackupWithAFailedDeliveryDoesNotReuseASentReceipt(t *testing.T) {
	for name, isDiskLost := range map[string]bool{"SentByTheSameProcess": false, "SentFromAnEmptyDisk": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				f.submitWithFailedDelivery(f.Servers)
				backup := f.copyDisk()
				if isDiskLost {
					f.restartProducer(t.TempDir())
				}
				f.submitWithKey("block", "key", http.StatusOK, 1)
				f.restartProducer(backup)
				f.submitWithKey("block", "new key", http.StatusOK, 2)
				f.submitWithKey("block", "key", http.StatusOK, 1)
			})
		})
	}
}

func TestKeyOfALostDiskAgesFromItsReceiptNotFromAFailedDelivery(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithFailedDelivery(f.Servers)
		f.Network.Retention = 4 * time.Minute
		time.Sleep(f.Network.Retention / receiptAgeDivisor)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestDeliveryTimeoutsOfConcurrentRetriesDoNotAddUp(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		f.servers.failedDeliveryHolders.Store(&[]roster.NodeID{})
		start := time.Now()
		var retries sync.WaitGroup
		for range 3 {
			retries.Go(func() { f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1) })
		}
		retries.Wait()
		if elapsed := time.Since(start); elapsed > DefaultCertifyTimeout+time.Second {
			t.Errorf("3 concurrent retries took %s, expected %s", elapsed, DefaultCertifyTimeout)
		}
	})
}
