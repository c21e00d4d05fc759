package producer

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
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

func TestOldDiskAtTheNetworkHeightDoesNotReuseReceipt(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitPendingBlock("block", "first")
		oldDisk := f.copyDisk()
		f.dropsBlocks.Store(false)
		f.submitWithKey("block", "first", http.StatusOK, 1)
		f.restartProducer(oldDisk)
		knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("block", "second", 2))
	})
}

func TestKeySurvivesTheLossOfTheProducersDisk(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.restartProducer(t.TempDir())
		knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("block", "key", 1))
	})
}
