package producer

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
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

func TestCertifiedHeightIsNotSignedAgain(t *testing.T) {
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

// Storage nodes and relays 2 and 3 store the reservation, lose their disks and become
// current again, all before the producer's request reaches 0 and 1, which later fail.
func TestReservationSurvivesARestoreDuringItsOwnRequest(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		relays := f.Servers[len(f.Storage):]
		delayed, restored := slices.Concat(f.Storage[:2], relays[:2]), slices.Concat(f.Storage[2:4], relays[2:4])
		f.submitData("first", http.StatusOK, 1)
		oldDisk := f.copyDisk()
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		f.SetFault(retrievaltest.FaultNone, restored...)
		records := f.producer.signRecords(f.producer.computeBlockID(2, f.ExtendData([]byte("second")).Commitment()), receipt{})
		result := make(chan error)
		go func() {
			result <- f.producer.storeRecords(t.Context(), records, f.Network.CheckWitnessQuorum, roster.RoleStorage, roster.RoleRelay)
		}()
		synctest.Wait()
		for _, node := range restored {
			f.servers.startServer(t, node)
		}
		f.SetFault(retrievaltest.FaultNone, delayed...)
		f.requireNoError(<-result)
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.SetFault(retrievaltest.FaultCrashed, delayed...)
		f.restartProducer(oldDisk)
		knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("third", "key", 3))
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
