package light

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/square"
)

const (
	// MinMonthlyBudget is the least data budget in bytes. It gives one session a month.
	MinMonthlyBudget = sessionBytes

	budgetMonth = 30 * 24 * time.Hour
	// sessionBytes is the allowance of one period. Connecting takes about 4% of it, and it lasts for
	// some minutes, so that a session looks like that of any wallet that is opened and closed.
	sessionBytes = 1 << 20
	// maxBudgetBytes keeps a period above 2 ms.
	maxBudgetBytes = 1 << 50
	// maxBlockOverhead covers what a node transfers per block besides its samples.
	maxBlockOverhead = 4 << 10
)

// dataBudget decides when a node follows every block. Time is divided into periods of sessionBytes each, at a phase that the
// node's secret determines, and the node follows from a period's start until it has transferred that much. The schedule
// needs no stored state: a node that starts within a period assumes that it has followed since the period began.
type dataBudget struct {
	// period is 0 without a budget.
	period time.Duration
	// phaseSeed spreads the sessions of all nodes evenly over time.
	phaseSeed uint64
	// maxBytesPerSecond is the most that following can cost under the network's limits.
	maxBytesPerSecond float64

	periodIndex int64
	// credit is what remains of the period's allowance. It is negative while requested blocks have overdrawn it.
	credit float64
	// chargedBytes is the traffic that credit accounts for.
	chargedBytes uint64
	hasStarted   bool
}

func newDataBudget(network *Network, secret [32]byte) dataBudget {
	seed := sha256.Sum256(append([]byte("dasnet/budget-phase/v1"), secret[:]...))
	largest, _ := square.NewGeometry(network.MaxBlockSize)
	reference, _ := square.NewGeometry(8 << 20) // No smaller block has larger samples.
	maxBlockBytes := square.ShardCount*max(largest.SampleSize(), reference.SampleSize()) + maxBlockOverhead
	return dataBudget{phaseSeed: binary.BigEndian.Uint64(seed[:]), maxBytesPerSecond: float64(maxBlockBytes) / network.MinBlockInterval.Seconds()}
}

func checkMonthlyBudget(bytesPerMonth int64) error {
	if bytesPerMonth != 0 && bytesPerMonth < MinMonthlyBudget {
		return fmt.Errorf("monthly budget of %d bytes is below %d; use 0 for no limit, or on-demand mode for no traffic", bytesPerMonth, MinMonthlyBudget)
	}
	return nil
}

// setLimit keeps the state if the limit is unchanged.
func (b *dataBudget) setLimit(bytesPerMonth int64) {
	var period time.Duration
	if bytesPerMonth > 0 {
		period = time.Duration(float64(budgetMonth) * sessionBytes / float64(min(bytesPerMonth, maxBudgetBytes)))
	}
	if period != b.period {
		b.period, b.credit, b.hasStarted = period, 0, false
	}
}

// chargeTraffic takes the node's total traffic. It returns whether the budget is spent, and then the time until the next period.
func (b *dataBudget) chargeTraffic(now time.Time, totalBytes uint64) (isSpent bool, delay time.Duration) {
	if b.period == 0 {
		return false, 0
	}
	sincePhase := time.Duration(max(0, now.UnixNano())) + time.Duration(b.phaseSeed%uint64(b.period))
	periodIndex, elapsed := int64(sincePhase/b.period), sincePhase%b.period
	if !b.hasStarted {
		b.chargedBytes = totalBytes
		b.credit = max(0, sessionBytes-elapsed.Seconds()*b.maxBytesPerSecond)
	}
	b.credit -= float64(totalBytes - b.chargedBytes)
	if b.hasStarted && periodIndex != b.periodIndex { // A clock that steps back gives one allowance.
		b.credit = min(sessionBytes, b.credit+sessionBytes*float64(max(1, periodIndex-b.periodIndex)))
	}
	b.periodIndex, b.chargedBytes, b.hasStarted = periodIndex, totalBytes, true
	// A budget above the network's limits is never spent by following, even in a burst.
	return b.credit <= 0 && b.period.Seconds()*b.maxBytesPerSecond > sessionBytes, b.period - elapsed
}

// SetMonthlyBudget replaces Config.MonthlyBudget.
func (n *Node) SetMonthlyBudget(bytesPerMonth int64) error {
	if err := checkMonthlyBudget(bytesPerMonth); err != nil {
		return err
	}
	n.updateSkip(func() {
		n.budget.setLimit(bytesPerMonth)
		n.updateMode()
	})
	return nil
}

// updateMode makes the node sample on demand while the user or the budget requires that. It returns the
// time after which the budget may let it follow again, or 0. It requires stateMutex.
func (n *Node) updateMode() (delay time.Duration) {
	downloadBytes, uploadBytes := n.dialer.GetTraffic()
	if n.isBudgetSpent, delay = n.budget.chargeTraffic(n.config.Now(), downloadBytes+uploadBytes); !n.isBudgetSpent {
		delay = 0
	}
	if isOnDemand := n.isOnDemand || n.isBudgetSpent; isOnDemand != n.follower.IsOnDemand() {
		n.follower.SetOnDemand(isOnDemand)
	}
	return delay
}
