package dispersal

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// maxHeadersPerHeight applies separately to certified, rejected and
	// undecided headers, so undecided ones never exclude the others.
	maxHeadersPerHeight = 4
	// reservedHeadersPerHeight further undecided headers are admitted if they
	// arrive with block data.
	reservedHeadersPerHeight = 2
)

// origin is the way in which a record reached this node.
type origin uint8

const (
	originGossip origin = iota // announced by a peer
	originData                 // attached to block data
	originSync                 // requested by anti-entropy, which paces itself
	originLocal                // passed to an exported method
)

// candidate is a set of unverified facts about one header.
type candidate struct {
	record       ledger.Record
	fraudProof   []byte
	origin       origin
	fromProducer bool
	// fromLightNode is set by Replica.OfferLostHeader, and for a certifiedOffer.
	fromLightNode bool
}

// RefusalError reports a header that exceeds one of this node's limits. Unlike
// other errors it does not show that the sender misbehaved.
type RefusalError struct {
	Height uint64
	// Reason is a constant, also used as the label of the drop counter.
	Reason string
}

func (e *RefusalError) Error() string {
	return fmt.Sprintf("header at height %d refused: %s", e.Height, e.Reason)
}

// admission verifies facts and bounds what a malicious producer can make this
// node store, even with every storage node's signature.
type admission struct {
	network *roster.Network
	ledger  *ledger.Ledger
	blocks  *blocklimit.Limiter

	getTermHeight func() uint64 // the first height of the latest term; set by serveTerms

	// mutex is not held during verification, so no header waits for that of another.
	mutex         sync.Mutex
	verifications map[header.Hash]chan struct{} // see lockHeader
	relayHeads    []uint64                      // the head that each relay last reported

	// Each bucket refills at one token per MinBlockInterval.
	firstHeaderTokens *rate.Limiter // the first header of a height near the head
	dataTokens        *rate.Limiter // other headers with block data
	decidedTokens     *rate.Limiter // headers with a certificate or fraud proof
	otherTokens       *rate.Limiter
	offers            offerLimits
	downtimeCredit    downtimeCredit

	certifiedOffers certifiedOfferTable
	offerVerifier   offerVerifier
}

func newAdmission(network *roster.Network, role roster.Role, records *ledger.Ledger) *admission {
	newBucket := func() *rate.Limiter {
		return rate.NewLimiter(rate.Every(network.MinBlockInterval), blocklimit.HeaderBurst)
	}
	a := &admission{
		network: network, ledger: records, relayHeads: make([]uint64, len(network.Relays)),
		verifications:     make(map[header.Hash]chan struct{}),
		firstHeaderTokens: newBucket(), dataTokens: newBucket(), decidedTokens: newBucket(), otherTokens: newBucket(),
		offers: newOfferLimits(network, records), offerVerifier: offerVerifier{forgeryTokens: rate.NewLimiter(forgedOfferRate, forgedOfferBurst)},
	}
	a.offerVerifier.deferredSlot = semaphore.NewWeighted(1)
	a.certifiedOffers.highestChanged = make(chan struct{}, 1)
	a.blocks = blocklimit.New(network, role, records, a.certifiedOffers.hasOffer)
	return a
}

// admitCandidate verifies and stores the new facts of c. It returns the stored
// record and the facts that were added.
func (a *admission) admitCandidate(c candidate) (ledger.Record, ledger.Flags, error) {
	hash := c.record.Header.Hash()
	c.record.Rejected = c.fraudProof != nil
	if stored, missing := a.findMissingFacts(hash, c.record.Flags()); missing == 0 {
		return stored, 0, nil
	}
	defer a.lockHeader(hash)()
	stored, missing := a.findMissingFacts(hash, c.record.Flags())
	if missing == 0 {
		return stored, 0, nil
	}
	if !missing.Has(ledger.FlagHeader) {
		// Known fields are not verified again, so the stored values replace them.
		c.record.Header, c.record.ShardRoots = stored.Header, cmp.Or(stored.ShardRoots, c.record.ShardRoots)
		if stored.Certificate != nil {
			c.record.Certificate = stored.Certificate
		}
		if stored.RejectionCertificate != nil {
			c.record.RejectionCertificate = stored.RejectionCertificate
		}
		if stored.JointCertificate != nil {
			c.record.JointCertificate = stored.JointCertificate
		}
	}
	a.mutex.Lock()
	_, reason := a.checkLimits(c, hash, missing)
	a.mutex.Unlock()
	if reason != "" {
		return ledger.Record{}, 0, &RefusalError{Height: c.record.Header.Height, Reason: reason}
	}
	if err := a.verifyFacts(c, hash, missing); err != nil {
		return ledger.Record{}, 0, fmt.Errorf("header at height %d: %w", c.record.Header.Height, err)
	}
	return a.storeFacts(c, hash, missing)
}

// lockHeader serializes the admissions for one header, so that copies of a fact
// that arrive on several links are verified once.
func (a *admission) lockHeader(hash header.Hash) (unlock func()) {
	done := make(chan struct{})
	a.mutex.Lock()
	previous := a.verifications[hash]
	a.verifications[hash] = done
	a.mutex.Unlock()
	if previous != nil {
		<-previous
	}
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.verifications[hash] == done {
			delete(a.verifications, hash)
		}
		close(done)
	}
}

// storeFacts charges and stores verified facts. It holds the mutex from the check of the
// limits to the merge, so that concurrent headers of one height cannot take the same slot.
func (a *admission) storeFacts(c candidate, hash header.Hash, missing ledger.Flags) (ledger.Record, ledger.Flags, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	tokens, reason := a.checkLimits(c, hash, missing)
	// Every light node downloads a fraud proof, so it counts like its block.
	needsBlockTokens := missing.Has(ledger.FlagRejected) && c.origin == originGossip
	if reason == "" && needsBlockTokens && !a.admitFraudProof(c) {
		reason = "block_rate_limit"
	}
	if reason != "" {
		return ledger.Record{}, 0, &RefusalError{Height: c.record.Header.Height, Reason: reason}
	}
	if tokens != nil {
		tokens.Allow()
		a.chargeDistantOffer(c)
	}
	stored, added, err := a.mergeCandidate(c, hash, missing)
	if err != nil {
		err = &RefusalError{Height: c.record.Header.Height, Reason: "header_pruned"}
	}
	if added.Has(ledger.FlagHeader|ledger.FlagShardRoots) && !c.isOffer() {
		a.blocks.ChargeHeader(stored.Header)
	}
	return stored, added, err
}

func (a *admission) findMissingFacts(hash header.Hash, offered ledger.Flags) (ledger.Record, ledger.Flags) {
	stored, found := a.ledger.Get(hash)
	if found {
		offered &^= stored.Flags()
	}
	return stored, offered
}

func (a *admission) verifyFacts(c candidate, hash header.Hash, missing ledger.Flags) error {
	commitment := c.record.Header.Commitment
	if missing.Has(ledger.FlagHeader) {
		if err := c.record.Header.Verify(a.network); err != nil {
			return err
		}
	}
	if missing.Has(ledger.FlagShardRoots) && c.record.ShardRoots.ComputeRowRoot() != commitment.RowRoot {
		return errors.New("shard roots do not hash to the row root")
	}
	if missing.Has(ledger.FlagCertified) && c.origin != originLocal {
		if err := c.record.Certificate.VerifyStorageOnly(a.network, hash); err != nil {
			return err
		}
	}
	if missing.Has(ledger.FlagJointCertified) && c.origin != originLocal {
		if err := c.record.JointCertificate.VerifyJoint(a.network, hash); err != nil {
			return err
		}
	}
	if missing.Has(ledger.FlagRejectionCertified) {
		if err := c.record.RejectionCertificate.Verify(a.network, hash); err != nil {
			return err
		}
	}
	if missing.Has(ledger.FlagRejected) {
		return square.VerifyFraudProof(commitment, c.fraudProof)
	}
	return nil
}

// checkLimits returns the reason for a refusal, or else the bucket to charge
// after verification, which is nil if the facts are free.
func (a *admission) checkLimits(c candidate, hash header.Hash, missing ledger.Flags) (tokens *rate.Limiter, reason string) {
	if !missing.Has(ledger.FlagHeader | ledger.FlagCertified) {
		return nil, ""
	}
	height := c.record.Header.Height
	siblings := a.ledger.ListSummaries(height, height, dispersalproto.MaxInventoryCount)
	switch {
	case a.ledger.IsPruned(height, hash):
		return nil, "header_pruned"
	case a.certifiedOffers.hasOffer(hash):
		return nil, "" // Both quorums have applied the limits below.
	case a.exceedsSizeLimit(c):
		return nil, "header_size_limit"
	case a.exceedsHeightLimit(c):
		return nil, "header_height_limit"
	case isHeightFull(c, siblings) && !c.isRejected():
		return nil, "header_count_limit"
	case !missing.Has(ledger.FlagHeader):
		return nil, ""
	}
	if tokens = a.selectBucket(c, len(siblings) == 0); tokens != nil && tokens.Tokens() < 1 {
		return nil, "header_rate_limit"
	}
	return tokens, ""
}

// getDecision returns FlagCertified, else FlagRejected, else 0 for an undecided header.
func getDecision(flags ledger.Flags) ledger.Flags {
	switch {
	case flags.Has(ledger.FlagCertified):
		return ledger.FlagCertified
	case flags.Has(ledger.FlagRejected | ledger.FlagRejectionCertified):
		return ledger.FlagRejected
	default:
		return 0
	}
}

func isHeightFull(c candidate, siblings []ledger.Summary) bool {
	decision, freeCount := getDecision(c.record.Flags()), maxHeadersPerHeight
	if decision == 0 && c.origin == originData {
		freeCount += reservedHeadersPerHeight
	}
	for _, sibling := range siblings {
		// A rejection does not free the slot of an undecided header.
		if other := getDecision(sibling.Flags); other == decision || decision == 0 && other == ledger.FlagRejected {
			freeCount--
		}
	}
	return freeCount <= 0
}

func (a *admission) getHeightLimit(c candidate) uint64 {
	// The height of a returned joint certificate once was the head of half of the relays.
	head, relayHead := a.ledger.Head(), max(a.getRelayMajorityHead(), a.certifiedOffers.getHighestOffer().header.Height)
	switch {
	case c.record.JointCertificate != nil:
		return header.MaxHeight // Half of the relays have applied this limit, from a head that may be newer than this node's.
	case c.record.Certificate != nil, head > 0 && c.origin != originLocal:
		// Withheld and rejected blocks use up heights without advancing the head.
		return max(header.GetHeightLimit(a.network, head, a.ledger.HeadAge()), relayHead+header.HeightWindow, a.offers.startHeightLimit)
	case head == 0 && relayHead == 0 && !c.fromProducer:
		return header.MaxHeight // Every disk may have been wiped: light nodes offer any height.
	case head == 0 && relayHead == 0:
		return max(a.ledger.FindHeightBelow(math.MaxUint64), a.getTermHeight()) + header.HeightWindow
	case c.origin == originLocal:
		return max(head, relayHead) + header.HeightWindow/2 // The producer continues above offered headers.
	default:
		return max(head, relayHead) + header.HeightWindow
	}
}

// getRelayMajorityHead returns the highest head that more than half of the
// relays report. A node whose own head is stale catches up through it, and
// storage nodes cannot raise it.
func (a *admission) getRelayMajorityHead() uint64 {
	return slices.Sorted(slices.Values(a.relayHeads))[(len(a.relayHeads)-1)/2]
}

func (a *admission) setPeerHead(peer roster.NodeID, head uint64) {
	if peer.Role == roster.RoleRelay {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.relayHeads[peer.Index] = min(head, header.MaxHeight)
	}
}

func (a *admission) selectBucket(c candidate, isFirstAtHeight bool) *rate.Limiter {
	height, head := c.record.Header.Height, a.ledger.Head()
	switch {
	case c.origin == originSync && c.record.Certificate != nil && height <= head:
		return nil // History: its volume was limited when the head advanced.
	case c.isOffer() && a.offers.tokens.Tokens() >= 1:
		return a.offers.tokens
	case getDecision(c.record.Flags()) != 0:
		return a.decidedTokens
	case isFirstAtHeight && height+header.HeightWindow > head && height <= head+header.HeightWindow:
		return a.firstHeaderTokens
	case c.origin == originData:
		return a.dataTokens
	default:
		return a.otherTokens
	}
}
