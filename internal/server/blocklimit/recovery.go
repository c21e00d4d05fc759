package blocklimit

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// LightRetention is the time for which light nodes retain cells by default.
const LightRetention = budget.LightRetention

// CountRetainedBlocks returns the most blocks that the rate limits admit within LightRetention.
func CountRetainedBlocks(network *roster.Network) int {
	return int(LightRetention/network.MinBlockInterval) + max(network.BurstBlockCount, HeaderBurst)
}

// recoveryAllowance exempts offered blocks from the rate limits once their recovery has started, because the
// cells would expire before those limits admit them all. It covers the blocks of one LightRetention per run.
type recoveryAllowance struct {
	mutex      sync.Mutex
	blockCount int
	byteCount  int64
	exempted   map[header.Hash]bool
}

func newRecoveryAllowance(network *roster.Network) *recoveryAllowance {
	return &recoveryAllowance{
		blockCount: CountRetainedBlocks(network),
		byteCount:  network.MaxBytesPerSecond*int64(LightRetention/time.Second) + network.BurstSize,
		exempted:   map[header.Hash]bool{},
	}
}

func (a *recoveryAllowance) isExempt(hash header.Hash) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.exempted[hash]
}

// IsOffered reports whether a light node has returned the certificate of hash, or ExemptRecoveredBlock has exempted its block.
func (l *Limiter) IsOffered(hash header.Hash) bool {
	return l.allowance.isExempt(hash) || l.wasCertified(hash)
}

// ExemptRecoveredBlock lets the block of an offered header pass the rate limits, while the allowance of this run lasts.
func (l *Limiter) ExemptRecoveredBlock(blockHeader header.Header) {
	a, hash, blockLength := l.allowance, blockHeader.Hash(), int64(blockHeader.Commitment.BlockLength)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.exempted[hash] && a.blockCount > 0 && a.byteCount >= blockLength {
		a.exempted[hash] = true
		a.blockCount--
		a.byteCount -= blockLength
	}
}
