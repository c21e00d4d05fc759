package producer_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestProducerThatStaysDelaysNoBlockForTheSeal(t *testing.T) {
	const roundTrip = 500 * time.Millisecond
	for _, prefix := range []string{"block", "blob"} {
		t.Run(prefix, func(t *testing.T) {
			runEpochTest(t, func(t *testing.T, f *epochFixture) {
				f.SetDelay(roundTrip / 2)
				member, next := f.Chain.Root().Producers[0], f.changeRoles(roster.RoleRelay)
				var submissions sync.WaitGroup
				for height := uint64(3); height <= next.FirstHeight+1; height++ {
					time.Sleep(2 * time.Second)
					submissions.Go(func() {
						start := time.Now()
						if receipt, _ := f.post(member, fmt.Sprint(prefix, height)); receipt.Height != height || height >= next.FirstHeight && time.Since(start) > 4*roundTrip {
							t.Errorf("submission %d got height %d after %s, and the epoch starts at %d", height, receipt.Height, time.Since(start), next.FirstHeight)
						}
					})
				}
				submissions.Wait()
				for height := uint64(3); height <= next.FirstHeight+1; height++ {
					f.requireHeight(member, fmt.Sprint(prefix, height), height)
				}
			})
		})
	}
}
