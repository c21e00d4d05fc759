package light

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// simulateMonth follows at bytesPerSecond whenever the budget admits that, and restarts after each sessionLength.
func simulateMonth(network *Network, bytesPerMonth int64, bytesPerSecond uint64, sessionLength time.Duration) (totalBytes uint64) {
	const step = 5 * time.Second
	var budget dataBudget
	var sessionTraffic uint64
	for elapsed := time.Duration(0); elapsed < budgetMonth; elapsed += step {
		if elapsed%sessionLength == 0 {
			budget, sessionTraffic = newDataBudget(network, [32]byte{1}), 0
			budget.setLimit(bytesPerMonth)
		}
		if isSpent, _ := budget.chargeTraffic(time.Unix(1_800_000_000, 0).Add(elapsed), sessionTraffic); !isSpent {
			sessionTraffic, totalBytes = sessionTraffic+5*bytesPerSecond, totalBytes+5*bytesPerSecond
		}
	}
	return totalBytes
}

func TestBudgetHoldsAcrossRestartsAndIsUsed(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	network.MinBlockInterval = 2 * time.Second
	const bytesPerSecond, unlimitedBytes = 4800, 4800 * 30 * 24 * 3600
	for _, bytesPerMonth := range []int64{100e6, 1e9, 5e9, 100e9} {
		expected := float64(min(bytesPerMonth, unlimitedBytes))
		if share := float64(simulateMonth(network, bytesPerMonth, bytesPerSecond, budgetMonth)) / expected; share < 0.98 || share > 1.02 {
			t.Errorf("a node with a budget of %d bytes used %.2f of %.0f", bytesPerMonth, share, expected)
		}
		if share := float64(simulateMonth(network, bytesPerMonth, bytesPerSecond, 10*time.Minute)) / expected; share > 1.03 {
			t.Errorf("a restarting node with a budget of %d bytes used %.2f of %.0f", bytesPerMonth, share, expected)
		}
	}
}

func TestSessionsOfManyNodesAreSpreadOverThePeriod(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	source := rand.NewChaCha8([32]byte{})
	var counts [4]int
	for range 1000 {
		var secret [32]byte
		_, _ = source.Read(secret[:])
		budget := newDataBudget(network, secret)
		budget.setLimit(1e9)
		_, delay := budget.chargeTraffic(time.Unix(1_800_000_000, 0), 0)
		counts[(delay-1)*4/budget.period]++
	}
	for _, count := range counts {
		if count < 200 || count > 300 {
			t.Errorf("the quarters of a period start %v sessions, expected about 250 each", counts)
		}
	}
}
