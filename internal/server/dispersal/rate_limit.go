package dispersal

import (
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// A server's burst exceeds the network file's by 1/burstSlackDivisor, because
	// delays bring the blocks of a correctly paced producer closer together.
	burstSlackDivisor = 3
	// maxAdmittedCount blocks are remembered, so that each is charged once.
	maxAdmittedCount = 1024
	// rateLimitRetryInterval separates the attempts to admit a block that exceeded the limits.
	rateLimitRetryInterval = 250 * time.Millisecond
)

// tokenBuckets limits blocks and their bytes.
type tokenBuckets struct{ blocks, bytes *rate.Limiter }

func newTokenBuckets(network *roster.Network, burstBlockCount int) tokenBuckets {
	addSlack := func(burst int) int { return burst + (burst+burstSlackDivisor-1)/burstSlackDivisor }
	return tokenBuckets{
		blocks: rate.NewLimiter(rate.Every(network.MinBlockInterval), addSlack(burstBlockCount)),
		bytes:  rate.NewLimiter(rate.Limit(network.MaxBytesPerSecond), addSlack(int(network.BurstSize))),
	}
}

// takeTokens charges both buckets or neither. It is not safe for concurrent use.
func (b tokenBuckets) takeTokens(blockLength int) bool {
	return b.blocks.Tokens() >= 1 && b.bytes.AllowN(time.Now(), blockLength) && b.blocks.Allow()
}

// blockLimiter applies the network file's rate limits to the blocks that this
// node decodes or rejects. It is safe for concurrent use.
type blockLimiter struct {
	ledger *ledger.Ledger
	// exemptFlag shows that most servers of this node's role have admitted a
	// block, so a node that catches up with them needs no tokens.
	exemptFlag ledger.Flags

	mutex sync.Mutex
	// Recovered blocks, which lie below the head, do not take the tokens of new ones.
	newBlocks, recoveredBlocks tokenBuckets
	admitted                   []header.Hash // oldest first
}

func newBlockLimiter(network *roster.Network, role roster.Role, records *ledger.Ledger) *blockLimiter {
	l := &blockLimiter{
		ledger:          records,
		exemptFlag:      ledger.FlagCertified,
		newBlocks:       newTokenBuckets(network, network.BurstBlockCount),
		recoveredBlocks: newTokenBuckets(network, headerBurst),
	}
	if role == roster.RoleRelay {
		l.exemptFlag = ledger.FlagJointCertified
	}
	return l
}

// admitBlock reports whether this node may work on the block of a verified header now.
// size is that of the block, or of the fraud proof that stands for it.
func (l *blockLimiter) admitBlock(blockHeader header.Header, size int) bool {
	hash, height := blockHeader.Hash(), blockHeader.Height
	if record, _ := l.ledger.Get(hash); record.Flags().Has(l.exemptFlag | ledger.FlagVerified) {
		return true
	}
	buckets := l.newBlocks
	isOther := func(summary ledger.Summary) bool { return summary.Hash != hash }
	if height < l.ledger.Head() && !slices.ContainsFunc(l.ledger.ListSummaries(height, height, math.MaxInt), isOther) {
		buckets = l.recoveredBlocks
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.Contains(l.admitted, hash) {
		return true
	}
	if !buckets.takeTokens(min(size, blockHeader.Commitment.BlockLength)) {
		return false
	}
	if len(l.admitted) == maxAdmittedCount {
		l.admitted = slices.Delete(l.admitted, 0, 1)
	}
	l.admitted = append(l.admitted, hash)
	return true
}

// admitDownload reports whether d may take block data. It is called with the
// first data, so a header without data takes no tokens.
func (r *Replica) admitDownload(d *download) bool {
	if d.isAdmitted.Load() {
		return true
	}
	isAdmitted := r.admission.blocks.admitBlock(d.header, d.geometry.BlockLength)
	if isAdmitted {
		d.isAdmitted.Store(true)
	} else if !d.wasRefused.Swap(true) {
		r.runtime.CountDrop("block_rate_limit")
	}
	return isAdmitted
}
