package producer_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func setByteRate(bytesPerSecond, burstSize int64) func(*roster.Network) {
	return func(network *roster.Network) {
		network.MaxBytesPerSecond, network.BurstSize = bytesPerSecond, burstSize
	}
}

var defaultOptions = producer.Options{CertifyTimeout: producer.DefaultCertifyTimeout}

func TestConcurrentSubmissionsGetConsecutiveHeightsAtTheBlockRate(t *testing.T) {
	runCustomTest(t, setup{options: defaultOptions}, func(t *testing.T, f *fixture) {
		const blockCount = 40
		start := time.Now()
		var submissions sync.WaitGroup
		for index := range blockCount {
			submissions.Go(func() {
				data := fmt.Sprint("block ", index)
				result := f.sendRequest(newSubmission(data), http.StatusOK)
				encoded, _ := hex.DecodeString(result.recorder.Header().Get("Dasnet-Header"))
				signed, _ := header.Decode(encoded)
				if _, err := signed.Commitment.Extend([]byte(data)); err != nil || result.Height > blockCount || result.ID != blocklog.GetID(signed) {
					t.Errorf("receipt %v does not belong to %q", result.ID, data)
				}
			})
		}
		submissions.Wait()
		expected := time.Duration(blockCount-f.Network.BurstBlockCount) * f.Network.MinBlockInterval
		if elapsed := time.Since(start); elapsed < expected || elapsed > expected+time.Second {
			t.Errorf("submissions took %v of simulated time, expected %v", elapsed, expected)
		}
		f.requireIdle()
	})
}

func TestOverloadIsRefusedUntilBlocksAreCertified(t *testing.T) {
	runCustomTest(t, setup{options: producer.Options{MaxPendingBytes: testMaxBlockSize}}, func(t *testing.T, f *fixture) {
		endOutage := f.startOutage()
		f.submitData(strings.Repeat("x", testMaxBlockSize), http.StatusServiceUnavailable, 1)
		if refusal := f.submitData("second", http.StatusServiceUnavailable, 0); !strings.Contains(refusal.Error, "overloaded") || refusal.recorder.Header().Get("Retry-After") == "" {
			t.Errorf("refusal is %q with headers %v", refusal.Error, refusal.recorder.Header())
		}
		endOutage()
		time.Sleep(5 * time.Second)
		f.submitData("second", http.StatusOK, 2)
		f.requireIdle()
	})
}

func TestHeightsStayWithinTheWindowOfTheServers(t *testing.T) {
	runCustomTest(t, setup{options: producer.Options{CertifyTimeout: time.Second}}, func(_ *testing.T, f *fixture) {
		const pipelineDepth = (header.HeightWindow - 1) / 2
		endOutage := f.startOutage()
		for index := range uint64(pipelineDepth) {
			f.submitData(fmt.Sprint("pending ", index), http.StatusServiceUnavailable, index+1)
		}
		f.submitData("beyond the pipeline", http.StatusServiceUnavailable, 0)
		// The headers reached no server, so their heights are free again.
		f.RequireNoError(f.stop())
		endOutage()
		f.restartProducer(f.t.TempDir())
		f.waitUntilProducerIsReady()
		f.submitData("after the disk loss", http.StatusOK, 1)
	})
}

func TestSubmissionsArePacedAndExcessIsRefusedAtOnce(t *testing.T) {
	const (
		blockLength = 1000
		burstCount  = 5
		interval    = 4 * time.Second
	)
	for name, configure := range map[string]func(*roster.Network){
		"Blocks": func(network *roster.Network) {
			network.MinBlockInterval, network.BurstBlockCount = interval, burstCount
		},
		"Bytes": setByteRate(250, burstCount*blockLength),
	} {
		t.Run(name, func(t *testing.T) {
			runCustomTest(t, setup{options: defaultOptions, configure: configure}, func(t *testing.T, f *fixture) {
				queuedCount := int(producer.DefaultCertifyTimeout / 2 / interval)
				if name == "Bytes" {
					queuedCount++ // A block's own bytes do not count toward its refusal.
				}
				start := time.Now()
				submitPacedBlock := func(height int) {
					f.submitData(fmt.Sprintf("%*d", blockLength, height), http.StatusOK, uint64(height))
					expected := time.Duration(max(0, height-burstCount)) * interval
					if elapsed := time.Since(start); elapsed < expected-time.Millisecond || elapsed > expected+interval/8 {
						t.Errorf("height %d took %v, expected %v", height, elapsed, expected)
					}
				}
				var submissions sync.WaitGroup
				for index := range burstCount + queuedCount {
					submissions.Go(func() { submitPacedBlock(index + 1) })
					synctest.Wait()
				}
				refusal := f.submitData(strings.Repeat("x", blockLength), http.StatusServiceUnavailable, 0)
				if !strings.Contains(refusal.Error, "rate limit") || time.Since(start) != 0 {
					t.Errorf("refusal after %v is %q", time.Since(start), refusal.Error)
				}
				submissions.Wait()

				// A restart does not refill the buckets of the servers.
				time.Sleep(time.Second)
				f.restartProducer(f.copyDisk())
				submitPacedBlock(burstCount + queuedCount + 1)
			})
		})
	}
}

func TestLargeBlockIsServedInTurnBetweenSmallerOnes(t *testing.T) {
	const largeLength = 32_000
	// At the lower rate, the tokens of the large block alone take longer than the certify timeout.
	for _, bytesPerSecond := range []int64{3000, 1000} {
		t.Run(fmt.Sprint(bytesPerSecond, "BytesPerSecond"), func(t *testing.T) {
			runCustomTest(t, setup{options: defaultOptions, configure: setByteRate(bytesPerSecond, 3*largeLength/2)}, func(t *testing.T, f *fixture) {
				submitOrWait := func(data string) (isAccepted bool) {
					recorder := httptest.NewRecorder()
					f.runtime.Mux.ServeHTTP(recorder, newSubmission(data))
					retrySeconds, _ := strconv.Atoi(recorder.Header().Get("Retry-After"))
					time.Sleep(time.Duration(retrySeconds) * time.Second)
					return recorder.Code == http.StatusOK
				}
				var clients sync.WaitGroup
				defer clients.Wait()
				ctx, stopClients := context.WithCancel(t.Context())
				defer stopClients()
				for clientIndex := range 2 {
					clients.Go(func() {
						for ctx.Err() == nil {
							submitOrWait(fmt.Sprintf("%*d", largeLength/2, clientIndex))
						}
					})
				}
				time.Sleep(20 * time.Second)
				for refusalCount := 0; !submitOrWait(strings.Repeat("x", largeLength)); refusalCount++ {
					if refusalCount == 2 {
						t.Fatal("the large block was refused 3 times")
					}
				}
			})
		})
	}
}

func TestSmallBlockDoesNotOvertakeWaitingLargeBlock(t *testing.T) {
	const largeLength = 10_000
	runCustomTest(t, setup{options: defaultOptions, configure: setByteRate(largeLength/5, largeLength)}, func(t *testing.T, f *fixture) {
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

// Each waits for the term, and the large one is then extended for longer.
func TestSmallBlockDoesNotOvertakeLargeBlockThatIsBeingExtended(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.RequireNoError(f.stop())
		f.RequireNoError(f.startProcess(t.TempDir()))
		time.Sleep(4 * time.Second)
		var submissions sync.WaitGroup
		for index, length := range []int{testMaxBlockSize, 1} {
			submissions.Go(func() { f.submitData(strings.Repeat("x", length), http.StatusOK, uint64(index+1)) })
			synctest.Wait()
		}
		submissions.Wait()
	})
}

func TestBlockAboveTheLimitOfTooManyServersIsRefusedWithoutAHeight(t *testing.T) {
	for name, test := range map[string]struct {
		selectServers  func(*fixture) []roster.NodeID
		expectedStatus int
	}{
		"AThirdOfEachRole":      {func(f *fixture) []roster.NodeID { return f.listServers(0, 2) }, http.StatusOK},
		"HalfOfTheStorageNodes": {func(f *fixture) []roster.NodeID { return f.Storage[:3] }, http.StatusRequestEntityTooLarge},
		"MostRelays":            {func(f *fixture) []roster.NodeID { return f.Relays[:4] }, http.StatusRequestEntityTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(_ *testing.T, f *fixture) {
				restartServers := func(network *roster.Network) {
					f.StopNodes(test.selectServers(f)...)
					f.Network = network
					f.startServers(test.selectServers(f)...)
					time.Sleep(5 * time.Second)
				}
				original, lowered, block := f.Network, *f.Network, strings.Repeat("x", 1025)
				lowered.MaxBlockSize = 1024
				restartServers(&lowered)
				if result := f.sendRequest(newSubmission(block), test.expectedStatus); test.expectedStatus != http.StatusOK {
					f.requireErrorText(result, "-0 has max_block_size 1KiB")
					restartServers(original)
					f.submitData(block, http.StatusOK, 1)
				}
			})
		})
	}
}
