package producer

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSmallBlockDoesNotOvertakeWaitingLargeBlock(t *testing.T) {
	const largeLength = 10_000
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.Network.MaxBytesPerSecond, f.Network.BurstSize = largeLength/5, largeLength
		f.restartProducer(t.TempDir())
		f.submitData(strings.Repeat("a", largeLength), http.StatusOK, 1)
		var submissions sync.WaitGroup
		defer submissions.Wait()
		submissions.Go(func() { f.submitData(strings.Repeat("b", largeLength), http.StatusOK, 2) })
		time.Sleep(time.Second)
		// A submission that leaves the queue must neither block nor reorder the later ones.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		submissions.Go(func() {
			f.sendRequest(newSubmission(strings.Repeat("c", largeLength)).WithContext(ctx), http.StatusServiceUnavailable)
		})
		synctest.Wait()
		submissions.Go(func() { f.submitData(strings.Repeat("d", largeLength/2), http.StatusOK, 3) })
		time.Sleep(2 * time.Second)
		f.submitData("e", http.StatusOK, 4)
	})
}

func TestSmallBlockDoesNotOvertakeLargeBlockThatIsBeingExtended(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.requireNoError(f.producer.extendingBytes.Acquire(t.Context(), maxExtendingBytes))
		var submissions sync.WaitGroup
		for index, length := range []int{testMaxBlockSize, 1} {
			submissions.Go(func() { f.submitData(strings.Repeat("x", length), http.StatusOK, uint64(index+1)) })
			synctest.Wait()
		}
		f.producer.extendingBytes.Release(maxExtendingBytes)
		submissions.Wait()
	})
}
