package sizing

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

func TestRebuildNeedsAboutTheEstimatedNumberOfWallets(t *testing.T) {
	for _, blockLength := range []int{1, 128 << 10, 512 << 10, 2 << 20, 4 << 20} {
		extended, err := square.Extend(make([]byte, blockLength))
		if err != nil {
			t.Fatal(err)
		}
		decoder, _ := square.NewDecoder(extended.Commitment())
		geometry, random, cellCount := extended.Geometry(), rand.New(rand.NewPCG(5, 6)), 0
		for _, percent := range []int{75, 100} {
			for ; cellCount < CountRebuildWallets(geometry)*retained.MaxCellCount*percent/100; cellCount++ {
				if err := decoder.AddCell(extended.ProveCell(random.IntN(geometry.Width()), random.IntN(geometry.Width()))); err != nil {
					t.Fatal(err)
				}
			}
			if _, err := decoder.Decode(); errors.Is(err, square.ErrNotEnoughCells) != (percent < 100) {
				t.Errorf("K %d: error is %v with %d%% of the estimated wallets", geometry.K, err, percent)
			}
		}
	}
}

// measurement is one process's mean per block.
type measurement struct{ cpuSeconds, receivedMiB, sentMiB float64 }

// The figures are from runs on separate machines; journal/sizing.md names them. A relay's bytes include its links to light nodes.
func TestEstimatesAreCloseToTheMeasuredRuns(t *testing.T) {
	for name, run := range map[string]struct {
		storageCount, relayCount, walletCount, blockLength int
		producer, storage, relay                           measurement
	}{
		"reference load": {200, 192, 50_000, 8 << 20, measurement{0.21, 0, 10.1}, measurement{0.126, 7.7, 16.1}, measurement{0.312, 17.9, 14.3}},
		"64 relays":      {200, 64, 50_000, 8 << 20, measurement{0.16, 0, 10.1}, measurement{0.098, 7.7, 10.5}, measurement{0.517, 36.4, 42.7}},
		"large blocks":   {50, 32, 25_000, 30 << 20, measurement{0.27, 0, 36.6}, measurement{0.269, 36.0, 58.8}, measurement{0.642, 79.4, 66.3}},
	} {
		estimate := NewEstimate(&roster.Network{
			MaxBlockSize: square.MaxBlockLength, MinBlockInterval: time.Second, MaxBytesPerSecond: int64(run.blockLength), Retention: time.Hour,
			BurstBlockCount: 1, BurstSize: square.MaxBlockLength,
			Storage: make([]roster.Member, run.storageCount), Relays: make([]roster.Member, run.relayCount),
		}, run.walletCount)
		for needs, measured := range map[Needs]measurement{estimate.Producer: run.producer, estimate.Storage: run.storage, estimate.Relay: run.relay} {
			for _, pair := range [][2]float64{
				{needs.CPUPerBlock.Seconds(), measured.cpuSeconds}, {needs.ReceivedRate / mebibyte, measured.receivedMiB}, {needs.SentRate / mebibyte, measured.sentMiB},
			} {
				// The runs lost a third of the servers, which lowers the means.
				if ratio := pair[0] / pair[1]; pair[1] > 0 && (ratio < 0.95 || ratio > 1.4) {
					t.Errorf("%s: the estimate is %.3f for a measured %.3f", name, pair[0], pair[1])
				}
			}
		}
	}
}
