package circuit

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	expiryInterval = 8 * time.Second
	// maxHeadDistance is how far a light node's head may differ from a relay's.
	maxHeadDistance = 2 * header.HeightWindow
	// maxListedRecordCount bounds the records that one lookup by height reads.
	maxListedRecordCount = 512
	// maxCircuitCount bounds a relay's circuits in one role, which take about 75 MiB. Each peer has an equal share.
	maxCircuitCount = 256 << 10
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

// subtractHeights returns height - count, and at least 1.
func subtractHeights(height, count uint64) uint64 { return max(height, count+1) - count }

// hasLinkCapacity applies the per-peer quota. Circuits for old heights cannot use the last quarter.
func (c *Config) hasLinkCapacity(circuitCount int, heights onion.HeightRange) bool {
	quota := c.LinkCircuitCount
	if !c.History.IsRecent(heights.Last) {
		quota = quota * 3 / 4
	}
	return circuitCount < quota
}
