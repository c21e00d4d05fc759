package producer

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSubmissionsArePacedAndExcessIsRefusedAtOnce(t *testing.T) {
	const (
		blockLength = 1000
		burstCount  = 5
		interval    = 4 * time.Second
		queuedCount = int(DefaultCertifyTimeout / 2 / interval)
	)
	for name, setLimit := range map[string]func(*fixture){
		"Blocks": func(f *fixture) { f.Network.MinBlockInterval, f.Network.BurstBlockCount = interval, burstCount },
		"Bytes":  func(f *fixture) { f.Network.MaxBytesPerSecond, f.Network.BurstSize = 250, burstCount*blockLength },
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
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
