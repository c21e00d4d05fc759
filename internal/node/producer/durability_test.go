package producer

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestDeliveredReceiptIsNotReusedAfterCrash(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithKey("block", "first", http.StatusOK, 1)
		f.restartProducer(f.copyDisk())
		if !f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK).Certified {
			t.Error("acknowledged height 1 is reported as uncertified")
		}
		f.submitWithKey("block", "second", http.StatusOK, 2)
		f.restartProducer(f.copyDisk())
		f.submitData("block", http.StatusOK, 3)
		f.restartProducer(f.copyDisk())
		f.submitData("block", http.StatusOK, 4)
		f.requireIdle()
	})
}

func TestReceiptOutlivesItsBlockFile(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		first := f.submitData("block", http.StatusOK, 1)
		f.submitData("other block", http.StatusOK, 2)
		// A directory with an entry makes the deletion of the block file fail, which stands for a crash before it.
		path := f.producer.store.getBlockPath(blockFile{blockID: first.blockID})
		f.requireNoError(os.Remove(path))
		f.requireNoError(os.MkdirAll(path+"/entry", 0o700))
		time.Sleep(time.Second)
		f.requireNoError(f.stopProducer())
		f.requireNoError(os.RemoveAll(path))
		f.requireNoError(os.WriteFile(path, []byte("block"), 0o600))
		f.restartProducer(f.copyDisk())
		f.submitData("block", http.StatusOK, 3)
	})
}

func TestReceiptIsNotDeliveredUntilItIsOnDisk(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.requireNoError(os.Remove(f.producer.store.receiptDirectory))
		f.submitData("block", http.StatusServiceUnavailable, 1)
		f.requireNoError(os.Mkdir(f.producer.store.receiptDirectory, 0o700))
		f.submitData("block", http.StatusOK, 1)
		f.submitData("block", http.StatusOK, 2)
	})
}

func TestJoinedKeysSurviveCrash(t *testing.T) {
	const keyCount = 20
	for name, isCertified := range map[string]bool{"Pending": false, "Certified": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{CertifyTimeout: 3 * time.Second}, func(_ *testing.T, f *fixture) {
				f.dropsBlocks.Store(!isCertified)
				if f.crashesAtDispersal.Store(isCertified); !isCertified {
					f.SetFault(retrievaltest.FaultCrashed, f.Servers[4:]...)
				}
				for index := range keyCount {
					f.submitWithKey("block", fmt.Sprint(index), http.StatusServiceUnavailable, 1)
				}
				disk := f.copyDisk()
				f.SetFault(retrievaltest.FaultNone, f.Servers...)
				f.restartProducer(disk)
				f.dropsBlocks.Store(false)
				for index := range keyCount {
					f.submitWithKey("block", fmt.Sprint(index), http.StatusOK, 1)
				}
				f.requireIdle()
			})
		})
	}
}

func TestReceiptAgesFromItsCertificate(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.Network.Retention = 2 * time.Minute
		f.restartProducer(f.copyDisk())
		f.dropsBlocks.Store(true)
		for range 2 {
			f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
		}
		f.dropsBlocks.Store(false)
		time.Sleep(2 * maxRetryDelay)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestRetryRenewsAnUnsentReceipt(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.Network.Retention = 4 * time.Minute
		f.restartProducer(f.copyDisk())
		f.crashesAtDispersal.Store(true)
		for range 4 {
			time.Sleep(30 * time.Second)
			f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
		}
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.submitData("block", http.StatusOK, 1)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestRestartRenewsAnUnsentReceipt(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.Network.Retention = 4 * time.Minute
		f.restartProducer(f.copyDisk())
		f.crashesAtDispersal.Store(true)
		for range 4 {
			time.Sleep(30 * time.Second)
			f.submitData("block", http.StatusServiceUnavailable, 1)
		}
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.restartProducer(f.copyDisk())
		f.submitData("block", http.StatusOK, 1)
	})
}
