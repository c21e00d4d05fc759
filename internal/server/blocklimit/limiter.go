// Package blocklimit applies the network file's rate limits to the blocks that a server receives, decodes or rejects.
package blocklimit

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
	// HeaderBurst is the burst of headers, and of recovered blocks. It exceeds the
	// height window, so headers for all future heights cannot empty a bucket.
	HeaderBurst = 2 * header.HeightWindow
	// A server's burst exceeds the network file's by 1/burstSlackDivisor, because
	// delays bring the blocks of a correctly paced producer closer together.
	burstSlackDivisor = 3
	// receivedBurstFactor times that burst may be received, so that blocks over the limit keep their rows while they wait.
	receivedBurstFactor = 2
	// maxAccountCount blocks are remembered, so that each is charged once.
	maxAccountCount = 1024
	// priorityDuration is how long after its header a paced block waits for no other. It is the deadline of a rejection.
	priorityDuration = 10 * time.Second
	// maxReservationDelay bounds how far ahead a waiting block reserves its tokens.
	maxReservationDelay = 30 * time.Second
)

// tokenBucket is a rate.Limiter with the slack of a server. Callers serialize its use.
type tokenBucket struct {
	*rate.Limiter
	slack int
}

func newTokenBucket(limit rate.Limit, burst int) tokenBucket {
	slack := (burst + burstSlackDivisor - 1) / burstSlackDivisor
	return tokenBucket{rate.NewLimiter(limit, burst+slack), slack}
}

// getDelay returns the time until the bucket holds tokenCount tokens, or is full.
func (b tokenBucket) getDelay(now time.Time, tokenCount int) time.Duration {
	return time.Duration(max(0, float64(min(tokenCount, b.Burst()))-b.TokensAt(now)) / float64(b.Limit()) * float64(time.Second))
}

// chargeTokens takes tokenCount tokens, and leaves a debt if the bucket has fewer. An old block may exceed a lowered burst_size.
func (b tokenBucket) chargeTokens(now time.Time, tokenCount int) {
	for ; tokenCount > 0; tokenCount -= b.Burst() {
		b.ReserveN(now, min(tokenCount, b.Burst()))
	}
}

// drainTokens takes tokenCount tokens. If the bucket has fewer, it is emptied and the result is false.
func (b *tokenBucket) drainTokens(now time.Time, tokenCount int) bool {
	if b.AllowN(now, tokenCount) {
		return true
	}
	b.Limiter = rate.NewLimiter(b.Limit(), b.Burst())
	b.AllowN(now, b.Burst())
	return false
}

func (b tokenBucket) hasHalfOfSlack(now time.Time) bool { return 2*b.TokensAt(now) >= float64(b.slack) }

// blockBudget applies the network file's rate limits to one class of blocks, at three stages.
type blockBudget struct {
	// headerCount and headerBytes measure the headers. A header that finds tokens in both is paced.
	headerCount, headerBytes tokenBucket
	// receivedBytes bounds the blocks whose rows are verified, kept and forwarded.
	receivedBytes tokenBucket
	// decodedCount and decodedBytes bound the blocks that are decoded or rejected.
	decodedCount, decodedBytes tokenBucket
}

func newBlockBudget(network *roster.Network, burstBlockCount int) *blockBudget {
	blockRate, byteRate, burstSize := rate.Every(network.MinBlockInterval), rate.Limit(network.MaxBytesPerSecond), int(network.BurstSize)
	return &blockBudget{
		headerCount: newTokenBucket(blockRate, burstBlockCount), headerBytes: newTokenBucket(byteRate, burstSize),
		receivedBytes: newTokenBucket(byteRate, receivedBurstFactor*min(burstSize, roster.MaxBurstSize/receivedBurstFactor)),
		decodedCount:  newTokenBucket(blockRate, burstBlockCount), decodedBytes: newTokenBucket(byteRate, burstSize),
	}
}

// blockAccount records what one block has been charged.
type blockAccount struct {
	hash        header.Hash
	decoderSize int // the padded length of the block
	// priorityExpiry is zero unless the header was paced. Until then the block takes its tokens even from empty buckets.
	priorityExpiry time.Time
	// hasMargin means that the header left half of the slack, so other servers have found it paced too, and has lasting priority.
	hasMargin bool
	// decodeTime is when the block's reserved tokens are due, or zero without a reservation.
	decodeTime time.Time
	// isAdmitted means that decoding or a rejection has begun. A block whose rows were evicted passes decodeTime without either.
	isAdmitted bool
}

// Limiter applies the network file's rate limits to the blocks that this node receives, decodes or rejects.
// Blocks with paced headers never wait, and the others wait in order. It is safe for concurrent use.
type Limiter struct {
	ledger *ledger.Ledger
	// exemptFlag shows that most servers of this node's role have admitted a
	// block, so a node that catches up with them needs no tokens.
	exemptFlag   ledger.Flags
	wasCertified func(header.Hash) bool
	allowance    *recoveryAllowance

	mutex sync.Mutex
	// Recovered blocks, which lie below the head, do not take the tokens of new ones.
	newBlocks, recoveredBlocks *blockBudget
	accounts                   []*blockAccount // oldest first
	awaited                    []*blockAccount // see addAwaitedLocked; these may have left accounts
}

// New returns a Limiter with full buckets. It exempts the blocks for which wasCertified is true.
func New(network *roster.Network, role roster.Role, records *ledger.Ledger, wasCertified func(header.Hash) bool) *Limiter {
	l := &Limiter{
		ledger:          records,
		exemptFlag:      ledger.FlagCertified,
		wasCertified:    wasCertified,
		allowance:       newRecoveryAllowance(network),
		newBlocks:       newBlockBudget(network, network.BurstBlockCount),
		recoveredBlocks: newBlockBudget(network, HeaderBurst),
	}
	if role == roster.RoleRelay {
		l.exemptFlag = ledger.FlagJointCertified
	}
	return l
}

// selectBudget returns nil for a block that needs no tokens.
func (l *Limiter) selectBudget(blockHeader header.Header) *blockBudget {
	hash, height := blockHeader.Hash(), blockHeader.Height
	if record, _ := l.ledger.Get(hash); record.Flags().Has(l.exemptFlag|ledger.FlagVerified) || l.IsOffered(hash) {
		return nil
	}
	isOther := func(summary ledger.Summary) bool { return summary.Hash != hash }
	if height < l.ledger.Head() && !slices.ContainsFunc(l.ledger.ListSummaries(height, height, math.MaxInt), isOther) {
		return l.recoveredBlocks
	}
	return l.newBlocks
}

// findAccountLocked returns nil if the block of hash has no account.
func (l *Limiter) findAccountLocked(hash header.Hash) *blockAccount {
	for _, accounts := range [][]*blockAccount{l.awaited, l.accounts} {
		for _, account := range slices.Backward(accounts) {
			if account.hash == hash {
				return account
			}
		}
	}
	return nil
}

// openAccountLocked returns the block's account, and charges the header if it is new.
func (l *Limiter) openAccountLocked(budget *blockBudget, blockHeader header.Header, now time.Time) *blockAccount {
	hash := blockHeader.Hash()
	if account := l.findAccountLocked(hash); account != nil {
		return account
	}
	account := &blockAccount{hash: hash, decoderSize: blockHeader.Commitment.Geometry().QuadrantSize()}
	hasBlockToken, hasByteTokens := budget.headerCount.drainTokens(now, 1), budget.headerBytes.drainTokens(now, blockHeader.Commitment.BlockLength)
	if hasBlockToken && hasByteTokens {
		account.priorityExpiry = now.Add(priorityDuration)
		account.hasMargin = l.addAwaitedLocked(account) && budget.headerCount.hasHalfOfSlack(now) && budget.headerBytes.hasHalfOfSlack(now)
	}
	l.accounts = append(slices.Delete(l.accounts, 0, max(0, len(l.accounts)+1-maxAccountCount)), account)
	return account
}

// ChargeHeader decides whether a new, verified header is paced.
func (l *Limiter) ChargeHeader(blockHeader header.Header) {
	if budget := l.selectBudget(blockHeader); budget != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.openAccountLocked(budget, blockHeader, time.Now())
	}
}

// AdmitData reports whether this node may keep and forward the block's data, and whether the block has priority.
func (l *Limiter) AdmitData(blockHeader header.Header) (isAdmitted, hasPriority bool) {
	budget := l.selectBudget(blockHeader)
	if budget == nil {
		return true, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, blockLength := time.Now(), blockHeader.Commitment.BlockLength
	hasPriority = l.hasPriorityLocked(l.openAccountLocked(budget, blockHeader, now), now)
	if !hasPriority && budget.receivedBytes.getDelay(now, blockLength) > 0 {
		return false, false
	}
	budget.receivedBytes.chargeTokens(now, blockLength)
	return true, hasPriority
}

// AdmitBlock reports whether this node may decode or reject the block of a verified header now. If not, the block
// keeps its position in the queue. size is that of the block, or of the fraud proof that stands for it.
func (l *Limiter) AdmitBlock(blockHeader header.Header, size int) bool {
	budget := l.selectBudget(blockHeader)
	if budget == nil {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, size := time.Now(), min(size, blockHeader.Commitment.BlockLength)
	account := l.openAccountLocked(budget, blockHeader, now)
	var delay time.Duration
	if !l.hasPriorityLocked(account, now) {
		delay = max(budget.decodedCount.getDelay(now, 1), budget.decodedBytes.getDelay(now, size))
	}
	hasDebt := budget.decodedCount.TokensAt(now) < 0 || budget.decodedBytes.TokensAt(now) < 0
	if account.decodeTime.IsZero() && (delay <= maxReservationDelay || !hasDebt) {
		budget.decodedCount.chargeTokens(now, 1)
		budget.decodedBytes.chargeTokens(now, size)
		account.decodeTime = now.Add(delay)
	}
	account.isAdmitted = !account.decodeTime.IsZero() && !now.Before(account.decodeTime)
	return account.isAdmitted
}

// HasReservation reports whether the block of hash has been charged its decoding tokens.
func (l *Limiter) HasReservation(hash header.Hash) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := l.findAccountLocked(hash)
	return account != nil && !account.decodeTime.IsZero()
}

// AdmitReservedBlock ends the wait of a block with a reservation. Later blocks still wait for its tokens.
func (l *Limiter) AdmitReservedBlock(hash header.Hash) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if account := l.findAccountLocked(hash); account != nil && !account.decodeTime.IsZero() {
		account.decodeTime = time.Now()
	}
}

// IsOverRateLimit reports whether the rate limits may delay or drop the block of an undecided header, here or
// on other servers. Light nodes must not learn of such a header, because its rejection has no deadline.
// A header whose account was lost in a restart or displaced counts as over the limits.
func (l *Limiter) IsOverRateLimit(hash header.Hash) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := l.findAccountLocked(hash)
	return account == nil || !account.hasMargin && !account.isAdmitted
}
