package producer

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestBlocksOfEachSizeAreCertifiedAndReadBack(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		for _, length := range []int{1, uploadChunkSize, uploadChunkSize + 1, testMaxBlockSize} {
			data := retrievaltest.GenerateData(1, length)
			// The second body has no Content-Length.
			for path, body := range map[string]io.Reader{"/put": bytes.NewReader(data), "/put/?unknown=1": iotest.HalfReader(bytes.NewReader(data))} {
				commitment := f.sendRequest(newRequest(http.MethodPost, path, body), http.StatusOK).recorder.Body.Bytes()
				actual := f.sendRequest(newRequest(http.MethodGet, fmt.Sprintf("/get/0x%x", commitment), nil), http.StatusOK).recorder.Body.Bytes()
				if commitment[0] != 1 || commitment[1] >= 127 || !bytes.Equal(actual, data) {
					t.Errorf("POST %s of %d bytes returned commitment %x, which refers to %d other bytes", path, length, commitment, len(actual))
				}
			}
		}
		f.requireIdle()
	})
}

func TestBadInputConsumesNoHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		oversized := strings.Repeat("x", testMaxBlockSize+1)
		for body, expectedStatus := range map[io.Reader]int{
			strings.NewReader(""):                        http.StatusBadRequest,
			io.MultiReader():                             http.StatusBadRequest,
			strings.NewReader(oversized):                 http.StatusRequestEntityTooLarge,
			io.MultiReader(strings.NewReader(oversized)): http.StatusRequestEntityTooLarge,
			io.MultiReader(strings.NewReader("truncated"), iotest.ErrReader(io.ErrUnexpectedEOF)): http.StatusBadRequest,
		} {
			f.sendRequest(newRequest(http.MethodPost, "/v1/blocks", body), expectedStatus)
		}
		f.sendRequest(newRequest(http.MethodPost, "/put/0x00ab", strings.NewReader("precomputed")), http.StatusBadRequest)
		f.submitData("valid", http.StatusOK, 1)
		f.requireIdle()
	})
}

func TestConcurrentSubmissionsGetConsecutiveHeightsAtTheBlockRate(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		const blockCount = 40
		start := time.Now()
		var submissions sync.WaitGroup
		for index := range blockCount {
			submissions.Go(func() {
				data := fmt.Sprint("block ", index)
				result := f.sendRequest(newSubmission(data), http.StatusOK)
				if result.Height > blockCount || result.blockID != f.producer.computeBlockID(result.Height, f.ExtendData([]byte(data)).Commitment()) {
					t.Errorf("receipt %v does not belong to %q", result.blockID, data)
				}
			})
		}
		submissions.Wait()
		expected := time.Duration(blockCount-f.Network.BurstBlockCount) * f.Network.MinBlockInterval
		if elapsed := time.Since(start); elapsed != expected {
			t.Errorf("submissions took %v of simulated time, expected %v", elapsed, expected)
		}
		f.requireIdle()
	})
}

func TestRepeatedSubmissionJoinsBlockThatIsRetriedUntilCertified(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		isCertified := func() bool {
			return f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK).Certified
		}
		f.dropsBlocks.Store(true)
		f.submitData("block", http.StatusServiceUnavailable, 1)
		f.submitData("block", http.StatusServiceUnavailable, 1)
		if isCertified() {
			t.Error("height 1 is reported as certified during the outage")
		}
		f.dropsBlocks.Store(false)
		time.Sleep(2 * maxRetryDelay)
		if !isCertified() {
			t.Error("height 1 was not certified after the outage")
		}
		f.submitData("block", http.StatusOK, 1)
		f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/2", nil), http.StatusNotFound)
		f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/two", nil), http.StatusBadRequest)
		f.submitData("block", http.StatusOK, 2) // Its receipt was delivered, so this is a new block.
		f.requireIdle()
	})
}

func TestRepeatedSubmissionDoesNotJoinExpiredBlock(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.Network.Retention = 2 * time.Minute
		f.restartProducer(f.copyDisk())
		f.dropsBlocks.Store(true)
		f.submitData("block", http.StatusServiceUnavailable, 1)
		f.dropsBlocks.Store(false)
		time.Sleep(f.Network.Retention)
		f.submitData("block", http.StatusOK, 2)
	})
}

func TestOverloadIsRefusedUntilBlocksAreCertified(t *testing.T) {
	runProducerTest(t, Options{MaxPendingBytes: testMaxBlockSize}, func(t *testing.T, f *fixture) {
		f.dropsBlocks.Store(true)
		f.submitData(strings.Repeat("x", testMaxBlockSize), http.StatusServiceUnavailable, 1)
		if refusal := f.submitData("second", http.StatusServiceUnavailable, 0); !strings.Contains(refusal.Error, "overloaded") || refusal.recorder.Header().Get("Retry-After") == "" {
			t.Errorf("refusal is %q with headers %v", refusal.Error, refusal.recorder.Header())
		}
		f.dropsBlocks.Store(false)
		time.Sleep(2 * maxRetryDelay)
		f.submitData("second", http.StatusOK, 2)
		f.requireIdle()
	})
}

func TestFailingDiskSignsNothing(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		store := f.producer.store
		f.requireNoError(os.Remove(store.pendingDirectory))
		f.submitData("cannot be created", http.StatusServiceUnavailable, 0)

		const data = "cannot be renamed"
		id := f.producer.computeBlockID(1, f.ExtendData([]byte(data)).Commitment())
		f.requireNoError(os.MkdirAll(store.getBlockPath(blockFile{blockID: id}), 0o700))
		f.submitData(data, http.StatusServiceUnavailable, 0)
		f.submitData("height 1 may be bound", http.StatusServiceUnavailable, 0)
		if err := f.stopProducer(); err == nil || len(f.headers) > 0 {
			t.Errorf("producer signed %d headers and ended with %v, expected none and an error", len(f.headers), err)
		}
	})
}

func TestCountersOfAlertsStartAtZero(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		metrics := f.sendRequest(newRequest(http.MethodGet, "/metrics", nil), http.StatusOK).recorder.Body.String()
		for _, sample := range []string{
			`dasnet_dropped_total{reason="api_disk"} 0`, `dasnet_gateway_invalid_commitments_total 0`,
		} {
			if !strings.Contains(metrics, sample) {
				t.Errorf("/metrics lacks %s", sample)
			}
		}
	})
}
