package relay

import (
	"math/rand/v2"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

const (
	expiryInterval = 8 * time.Second
	// maxHeadDistance is how far a light node's head may differ from a relay's.
	maxHeadDistance = 2 * header.HeightWindow
	// recentHeightCount is the number of heights, from the head down, that take priority over older ones.
	recentHeightCount = 8
	// requestBatchDelay is how long an entry or a middle collects requests before it shuffles them.
	requestBatchDelay = 25 * time.Millisecond
	// renewalBatchDelay is the same for renewals.
	renewalBatchDelay = 400 * time.Millisecond
)

// lifetime decides when a relay forgets a circuit. It depends only on heights
// and the relay's own clock, so the departure of a light node signals nothing.
type lifetime struct {
	heights   onion.HeightRange
	idleSince time.Time // Zero while a block for the circuit is expected.
}

func (l *lifetime) checkExpired(head uint64, now time.Time) bool {
	if l.heights.Last > head && (head == 0 || l.heights.First <= head+maxHeadDistance) {
		l.idleSince = time.Time{}
		return false
	}
	if l.idleSince.IsZero() {
		l.idleSince = now
	}
	return now.Sub(l.idleSince) > lightproto.CircuitLinger
}

func isRecent(height, head uint64) bool { return height+recentHeightCount > head }

// subtractHeights returns height - count, and at least 1.
func subtractHeights(height, count uint64) uint64 { return max(height, count+1) - count }

// hasLinkCapacity applies the per-peer quota. Circuits for old heights cannot use the last quarter.
func hasLinkCapacity(circuitCount int, heights onion.HeightRange, head uint64) bool {
	if !isRecent(heights.Last, head) {
		return circuitCount < relayproto.MaxLinkCircuitCount*3/4
	}
	return circuitCount < relayproto.MaxLinkCircuitCount
}

// newCircuitIDs returns a counter for each link. Random starting points keep the IDs of successive processes apart.
func newCircuitIDs(relayCount int) []uint64 {
	counters := make([]uint64, relayCount)
	for index := range counters {
		counters[index] = rand.Uint64() >> 1
	}
	return counters
}
