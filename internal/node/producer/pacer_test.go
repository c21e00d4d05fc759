package producer

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestSubmissionsArePacedAndExcessIsRefusedAtOnce(t *testing.T) {
	const (
		blockLength = 1000
		burstCount  = 5
		interval    = 4 * time.Second
	)
	for name, setLimit := range map[string]func(*fixture){
		"Blocks": func(f *fixture) { f.Network.MinBlockInterval, f.Network.BurstBlockCount = interval, burstCount },
		"Bytes":  func(f *fixture) { f.Network.MaxBytesPerSecond, f.Network.BurstSize = 250, burstCount*blockLength },
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				queuedCount := int(DefaultCertifyTimeout / 2 / interval)
				if name == "Bytes" {
					queuedCount++ // A block's own bytes do not count toward its refusal.
				}
				setLimit(f)
				f.restartProducer(t.TempDir())
				start := time.Now()
				submitPacedBlock := func(height int) {
					f.submitData(fmt.Sprintf("%*d", blockLength, height), http.StatusOK, uint64(height))
					expected := time.Duration(max(0, height-burstCount)) * interval
					if elapsed := time.Since(start); elapsed != expected {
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
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				f.Network.MaxBytesPerSecond, f.Network.BurstSize = bytesPerSecond, 3*largeLength/2
				f.restartProducer(t.TempDir())
				submitOrWait := func(data string) (isAccepted bool) {
					recorder := httptest.NewRecorder()
					f.producer.runtime.Mux.ServeHTTP(recorder, newSubmission(data))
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

func TestDefaultLimitsAdmit8MiBEveryTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newPacer(&roster.Network{
			MinBlockInterval: roster.DefaultMinBlockInterval, BurstBlockCount: roster.DefaultBurstBlockCount,
			MaxBytesPerSecond: roster.DefaultMaxBytesPerSecond, BurstSize: roster.DefaultBurstSize,
		})
		for index := range 1800 {
			start := time.Now()
			if err := limits.takeTokens(t.Context(), 8<<20); err != nil || time.Since(start) > 0 {
				t.Fatalf("block %d waited %v with error %v", index, time.Since(start), err)
			}
			time.Sleep(2 * time.Second)
		}
	})
}
