package producer

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// checkSubmissionHeight returns an error unless the receipt of data has expectedHeight.
func (f *fixture) checkSubmissionHeight(data, key string, expectedHeight uint64) error {
	request := newSubmission(data)
	request.Header.Set("Idempotency-Key", key)
	if height := f.sendRequest(request, http.StatusOK).Height; height != expectedHeight {
		return fmt.Errorf("block %q with key %q has a receipt for height %d, expected %d", data, key, height, expectedHeight)
	}
	return nil
}

func TestReceiptWithAFailedDeliveryIsReadableAfterARollback(t *testing.T) {
	var violation error
	if version := (&receipt{ownDeliveryTimes: []int64{1}}).encode()[0]; version != receiptVersion {
		violation = fmt.Errorf("the receipt has version %d, and earlier releases read only version %d", version, receiptVersion)
	}
	knownissuetest.ExpectFailure(t, violation)
}

func TestCertifiedHeightIsNotSignedAgain(t *testing.T) {
	// Storage nodes and relays 0 to 3 were witnesses, and 2 and 3 have old disks. The storage nodes answer because node 2 lies.
	t.Run("LyingServerClaimsToBeCurrent", func(t *testing.T) {
		runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
			f.SetLostHeader(f.AddBlock(1, []byte("first")))
			f.SetFault(retrievaltest.FaultOldDisk, f.Servers...)
			f.SetFault(retrievaltest.FaultCrashed, f.listServersOfEachRole(0, 2)...)
			f.restartProducer(t.TempDir())
			f.submitWithKey("second", "key", http.StatusServiceUnavailable, 0)
			f.requireNotDispersed(1)
		})
	})
	t.Run("LyingServerAndABackupOfThePreviousHeight", func(t *testing.T) {
		runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
			f.submitData("first", http.StatusOK, 1)
			oldDisk := f.copyDisk()
			f.hideReceipt(2)
			delete(f.headers, 2) // The fixture would report the violation as an ordinary failure.
			f.restartProducer(oldDisk)
			knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("third", "key", 3))
		})
	})
	t.Run("FullDisksAndOldDisks", func(t *testing.T) {
		runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
			f.submitWithFailingDisks(f.Servers[4:])
			f.eraseServers(1, f.Servers[2:])
			f.failsConfirmations.Store(false)
			delete(f.headers, 1)
			f.SetFault(retrievaltest.FaultCrashed, f.Storage[:2]...)
			f.restartProducer(t.TempDir())
			knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("second", "key", 2))
		})
	})
	t.Run("EveryDiskIsLost", func(t *testing.T) {
		runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
			f.SetLostHeader(f.AddBlock(1, []byte("first")))
			f.SetFault(retrievaltest.FaultOldDisk, f.Servers...)
			f.restartProducer(t.TempDir())
			knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("second", "key", 2))
		})
	})
}

func TestKeyThatJoinedDuringAnOutageSurvivesTheLossOfTheProducersDisk(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		f.submitWithKey("block", "joined", http.StatusServiceUnavailable, 1)
		f.requireNoError(f.stopProducer())
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.restartProducer(t.TempDir())
		knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("block", "joined", 1))
	})
}

// Servers of b8b32ba acknowledge a later delivered record, but keep the first. isOldRelease has that effect here.
func TestBackupWithAFailedDeliveryDoesNotReuseASentReceiptDuringAnUpgrade(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithFailedDelivery(f.Servers)
		backup := f.copyDisk()
		f.servers.isOldRelease.Store(true)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.servers.isOldRelease.Store(false)
		f.restartProducer(backup)
		knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("block", "new key", 2))
	})
}
