// Package admission verifies facts about headers before they enter the ledger, and bounds what a malicious
// producer can make a server store, even with every storage node's signature.
package admission

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// MaxHeadersPerHeight applies separately to certified, rejected and
	// undecided headers, so undecided ones never exclude the others.
	MaxHeadersPerHeight = 4
	// ReservedHeadersPerHeight further undecided headers are admitted if they
	// arrive with block data.
	ReservedHeadersPerHeight = 2
	// maxUncertifiedStartCount bounds the heights that the producer can use up before the first certificate of an epoch that follows a link.
	maxUncertifiedStartCount = 4096
)

// Origin is the way in which a record reached this node.
type Origin uint8

// The values of Origin.
const (
	OriginGossip Origin = iota // announced by a peer
	OriginData                 // attached to block data
	OriginSync                 // requested by anti-entropy, which paces itself
	OriginLocal                // passed to an exported method
)

// Candidate is a set of unverified facts about one header.
type Candidate struct {
	Record       ledger.Record
	FraudProof   []byte
	Origin       Origin
	FromProducer bool
	// FromLightNode marks a header that a light node has offered, with or without a CertifiedOffer.
	FromLightNode bool
	// AreCertificatesVerified means that the caller has verified the storage certificate and the joint certificate of Record.
	AreCertificatesVerified bool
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

// Controller admits the facts of one ledger. It is safe for concurrent use.
type Controller struct {
	network *roster.Network
	ledger  *ledger.Ledger
	// Blocks limits the blocks of the admitted headers.
	Blocks *blocklimit.Limiter

	getTermHeight func() uint64 // the first height of the latest term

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

	// CertifiedOffers pass every limit but the retention.
	CertifiedOffers OfferTable
}

// New returns the Controller of records. downtime is that of a restarted relay, or 0; see downtimeCredit.
func New(network *roster.Network, role roster.Role, records *ledger.Ledger, downtime time.Duration, getTermHeight func() uint64) *Controller {
	newBucket := func() *rate.Limiter {
		return rate.NewLimiter(rate.Every(network.MinBlockInterval), blocklimit.HeaderBurst)
	}
	a := &Controller{
		network: network, ledger: records, relayHeads: make([]uint64, len(network.Relays)),
		verifications:     make(map[header.Hash]chan struct{}),
		firstHeaderTokens: newBucket(), dataTokens: newBucket(), decidedTokens: newBucket(), otherTokens: newBucket(),
		offers: newOfferLimits(network, records), downtimeCredit: newDowntimeCredit(network, downtime), getTermHeight: getTermHeight,
	}
	a.CertifiedOffers.HighestChanged = make(chan struct{}, 1)
	a.Blocks = blocklimit.New(network, role, records, a.CertifiedOffers.Has)
	return a
}

// Admit verifies and stores the new facts of c. It returns the stored
// record and the facts that were added.
func (a *Controller) Admit(c Candidate) (ledger.Record, ledger.Flags, error) {
	hash := c.Record.Header.Hash()
	c.Record.Rejected = c.FraudProof != nil
	if stored, missing := a.FindMissingFacts(hash, c.Record.Flags()); missing == 0 {
		return stored, 0, nil
	}
	defer a.lockHeader(hash)()
	stored, missing := a.FindMissingFacts(hash, c.Record.Flags())
	if missing == 0 {
		return stored, 0, nil
	}
	if !missing.Has(ledger.FlagHeader) {
		// Known fields are not verified again, so the stored values replace them.
		c.Record.Header, c.Record.ShardRoots = stored.Header, cmp.Or(stored.ShardRoots, c.Record.ShardRoots)
		if stored.Certificate != nil {
			c.Record.Certificate = stored.Certificate
		}
		if stored.RejectionCertificate != nil {
			c.Record.RejectionCertificate = stored.RejectionCertificate
		}
		if stored.JointCertificate != nil {
			c.Record.JointCertificate = stored.JointCertificate
		}
	}
	a.mutex.Lock()
	_, reason := a.checkLimits(c, hash, missing)
	a.mutex.Unlock()
	if reason != "" {
		return ledger.Record{}, 0, &RefusalError{Height: c.Record.Header.Height, Reason: reason}
	}
	if err := a.verifyFacts(c, hash, missing); err != nil {
		return ledger.Record{}, 0, fmt.Errorf("header at height %d: %w", c.Record.Header.Height, err)
	}
	return a.storeFacts(c, hash, missing)
}

// lockHeader serializes the admissions for one header, so that copies of a fact
// that arrive on several links are verified once.
func (a *Controller) lockHeader(hash header.Hash) (unlock func()) {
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
func (a *Controller) storeFacts(c Candidate, hash header.Hash, missing ledger.Flags) (ledger.Record, ledger.Flags, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	tokens, reason := a.checkLimits(c, hash, missing)
	// Every light node downloads a fraud proof, so it counts like its block.
	needsBlockTokens := missing.Has(ledger.FlagRejected) && c.Origin == OriginGossip
	if reason == "" && needsBlockTokens && !a.admitFraudProof(c) {
		reason = "block_rate_limit"
	}
	if reason != "" {
		return ledger.Record{}, 0, &RefusalError{Height: c.Record.Header.Height, Reason: reason}
	}
	if tokens != nil {
		tokens.Allow()
		a.chargeDistantOffer(c)
	}
	stored, added, err := a.mergeCandidate(c, hash, missing)
	if err != nil {
		err = &RefusalError{Height: c.Record.Header.Height, Reason: "header_pruned"}
	}
	if added.Has(ledger.FlagHeader|ledger.FlagShardRoots) && !c.isOffer() {
		a.Blocks.ChargeHeader(stored.Header)
	}
	return stored, added, err
}

// FindMissingFacts returns the stored record of hash, and the offered facts that it lacks.
func (a *Controller) FindMissingFacts(hash header.Hash, offered ledger.Flags) (ledger.Record, ledger.Flags) {
	stored, found := a.ledger.Get(hash)
	if found {
		offered &^= stored.Flags()
	}
	return stored, offered
}

func (a *Controller) verifyFacts(c Candidate, hash header.Hash, missing ledger.Flags) error {
	commitment := c.Record.Header.Commitment
	if missing.Has(ledger.FlagHeader) {
		if err := c.Record.Header.Verify(a.network); err != nil {
			return err
		}
	}
	if missing.Has(ledger.FlagShardRoots) && c.Record.ShardRoots.ComputeRowRoot() != commitment.RowRoot {
		return errors.New("shard roots do not hash to the row root")
	}
	if c.AreCertificatesVerified || c.Origin == OriginLocal {
		missing &^= ledger.FlagCertified | ledger.FlagJointCertified
	}
	if missing.Has(ledger.FlagCertified) {
		if err := c.Record.Certificate.VerifyStorageOnly(a.network, hash); err != nil {
			return err
		}
	}
	if missing.Has(ledger.FlagJointCertified) {
		if err := c.Record.JointCertificate.VerifyJoint(a.network, hash); err != nil {
			return err
		}
	}
	if missing.Has(ledger.FlagRejectionCertified) {
		if err := c.Record.RejectionCertificate.Verify(a.network, hash); err != nil {
			return err
		}
	}
	if missing.Has(ledger.FlagRejected) {
		return square.VerifyFraudProof(commitment, c.FraudProof)
	}
	return nil
}

// checkLimits returns the reason for a refusal, or else the bucket to charge
// after verification, which is nil if the facts are free.
func (a *Controller) checkLimits(c Candidate, hash header.Hash, missing ledger.Flags) (tokens *rate.Limiter, reason string) {
	if !missing.Has(ledger.FlagHeader | ledger.FlagCertified) {
		return nil, ""
	}
	height := c.Record.Header.Height
	siblings := a.ledger.ListSummaries(height, height, dispersalproto.MaxInventoryCount)
	switch {
	case a.ledger.IsPruned(height, hash):
		return nil, "header_pruned"
	case a.CertifiedOffers.Has(hash):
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

func isHeightFull(c Candidate, siblings []ledger.Summary) bool {
	decision, freeCount := getDecision(c.Record.Flags()), MaxHeadersPerHeight
	if decision == 0 && c.Origin == OriginData {
		freeCount += ReservedHeadersPerHeight
	}
	for _, sibling := range siblings {
		// A rejection does not free the slot of an undecided header.
		if other := getDecision(sibling.Flags); other == decision || decision == 0 && other == ledger.FlagRejected {
			freeCount--
		}
	}
	return freeCount <= 0
}

func (a *Controller) getHeightLimit(c Candidate) uint64 {
	// The height of a returned joint certificate once was the head of half of the relays.
	head, relayHead := a.ledger.Head(), max(a.getRelayMajorityHead(), a.CertifiedOffers.GetHighest().Header.Height)
	switch {
	case c.Record.JointCertificate != nil:
		return header.MaxHeight // Half of the relays have applied this limit, from a head that may be newer than this node's.
	case c.Record.Certificate != nil, head > 0 && c.Origin != OriginLocal:
		// Withheld and rejected blocks use up heights without advancing the head.
		return max(header.GetHeightLimit(a.network, head, a.ledger.HeadAge()), relayHead+header.HeightWindow, a.offers.startHeightLimit)
	case head == 0 && relayHead == 0 && a.network.FirstHeight > 0:
		// A link fixes where its epoch starts. Lost blocks are offered with their certificates.
		return min(max(a.ledger.FindHeightBelow(math.MaxUint64), a.getTermHeight(), a.network.FirstHeight), a.network.FirstHeight+maxUncertifiedStartCount) + header.HeightWindow
	case head == 0 && relayHead == 0 && !c.FromProducer:
		return header.MaxHeight // Every disk may have been wiped: light nodes offer any height.
	case head == 0 && relayHead == 0:
		return max(a.ledger.FindHeightBelow(math.MaxUint64), a.getTermHeight()) + header.HeightWindow
	case c.Origin == OriginLocal:
		return max(head, relayHead) + header.HeightWindow/2 // The producer continues above offered headers.
	default:
		return max(head, relayHead) + header.HeightWindow
	}
}

// getRelayMajorityHead returns the highest head that more than half of the
// relays report. A node whose own head is stale catches up through it, and
// storage nodes cannot raise it.
func (a *Controller) getRelayMajorityHead() uint64 {
	return slices.Sorted(slices.Values(a.relayHeads))[(len(a.relayHeads)-1)/2]
}

// SetPeerHead records the head in an inventory of peer.
func (a *Controller) SetPeerHead(peer roster.NodeID, head uint64) {
	if peer.Role == roster.RoleRelay {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.relayHeads[peer.Index] = min(head, header.MaxHeight)
	}
}

func (a *Controller) selectBucket(c Candidate, isFirstAtHeight bool) *rate.Limiter {
	height, head := c.Record.Header.Height, a.ledger.Head()
	switch {
	case c.Origin == OriginSync && c.Record.Certificate != nil && height <= head:
		return nil // History: its volume was limited when the head advanced.
	case c.isOffer() && a.offers.tokens.Tokens() >= 1:
		return a.offers.tokens
	case getDecision(c.Record.Flags()) != 0:
		return a.decidedTokens
	case isFirstAtHeight && height+header.HeightWindow > head && height <= head+header.HeightWindow:
		return a.firstHeaderTokens
	case c.Origin == OriginData:
		return a.dataTokens
	default:
		return a.otherTokens
	}
}

// IgnoreRefusal returns nil for a *RefusalError, so that a link stays open when its peer sent a header over a local limit.
func IgnoreRefusal(err error) error {
	if errors.As(err, new(*RefusalError)) {
		return nil
	}
	return err
}
