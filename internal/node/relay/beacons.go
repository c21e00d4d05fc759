package relay

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// The newest extendedClaimCount fraud claims last longer, for the nodes that an overload has kept from their proofs.
	extendedClaimCount, extendedClaimLifetime = 32, 2 * time.Minute
	// verificationTickCount is the number of monitor intervals that relays get to verify a certified block and say so.
	verificationTickCount = 12
	// minChainLength is the length of relay 0's token chains. Others' are longer, so that chains end at different times.
	minChainLength = 4096
)

// beaconTable signs this relay's beacons and holds the newest of every relay, for light nodes' audits.
type beaconTable struct {
	*peers

	mutex                      sync.Mutex
	newest                     []*storedBeacon // By relay index. Immutable.
	lastChainID                uint64
	verifiedHead, verifiedMask uint64
	frauds                     []recentFraud
	recentHeads                [verificationTickCount]uint64 // The ledger's head at the last ticks, oldest first.
	unverifiedHeights          []uint64                      // Immutable.
	// omittedHeights lie above the light nodes' head and up to the ledger's, because their blocks were rejected.
	omittedHeights []uint64
	// tokens is the rest of this relay's chain. tokens[0] was revealed at tokenTime.
	tokens    []lightproto.Token
	tokenTime time.Time
}

// storedBeacon is immutable. Its signature is checked on first use.
type storedBeacon struct {
	lightproto.Beacon
	// chainID is shared by a relay's successive beacons while each is a renewal of the last.
	chainID uint64
	verify  func() error
	// wasBatched is set once the beacon was in a batch, and passedBatch if that batch was valid.
	wasBatched, passedBatch atomic.Bool
}

type recentFraud struct {
	claim      lightproto.FraudClaim
	observedAt time.Time
}

func newBeaconTable(links *peers) *beaconTable {
	t := &beaconTable{peers: links, newest: make([]*storedBeacon, links.relayCount())}
	head := t.ledger.Head()
	for _, record := range t.ledger.List(getLowestHintedHeight(head), head, maxListedRecordCount) {
		t.observeRecord(record.Header.Hash())
	}
	return t
}

func getLowestHintedHeight(head uint64) uint64 {
	return max(head, lightproto.HintedHeightCount) - lightproto.HintedHeightCount + 1
}

// updateUnverifiedHeights runs once per monitorInterval. It lists the heights that fewer relays claim than a verdict needs exits.
func (t *beaconTable) updateUnverifiedHeights() {
	head, oldest := t.ledger.Head(), t.ledger.Oldest()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unverifiedHeights = nil
	for height := max(getLowestHintedHeight(head), oldest); height <= min(t.recentHeads[0], head); height++ {
		claimCount := 0
		for _, stored := range t.newest {
			if stored != nil && stored.ClaimsVerified(height) {
				claimCount++
			}
		}
		if claimCount < t.runtime.Network.RequiredExitCount() {
			t.unverifiedHeights = append(t.unverifiedHeights, height)
		}
	}
	t.recentHeads[copy(t.recentHeads[:], t.recentHeads[1:])] = head
}

// updateOmittedHeights also discards the beacons with such a Head, which would make light nodes leave this entry for hiding it.
func (t *beaconTable) updateOmittedHeights() {
	var omitted []uint64
	verifiedHead := t.getVerifiedHead()
	for height := t.ledger.Head(); height > verifiedHead && isOmittedIfRejected(height, verifiedHead); height-- {
		if slices.ContainsFunc(t.ledger.ListSummaries(height, height, maxListedRecordCount), func(summary ledger.Summary) bool {
			return summary.Flags.Has(ledger.FlagCertified) && !summary.Flags.Has(ledger.FlagRejected)
		}) {
			break
		}
		omitted = append(omitted, height)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.omittedHeights = omitted
	for relayIndex, stored := range t.newest {
		if stored != nil && slices.Contains(omitted, stored.Head) {
			t.newest = slices.Clone(t.newest)
			t.newest[relayIndex] = nil
		}
	}
}

func (t *beaconTable) getVerifiedHead() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.verifiedHead
}

func (t *beaconTable) addBeacon(beacon lightproto.Beacon) {
	if !t.canBackClaims(beacon) {
		return
	}
	stored := &storedBeacon{Beacon: beacon}
	stored.verify = sync.OnceValue(func() error {
		if !stored.wasBatched.Load() {
			t.verifyNewest()
		}
		if stored.passedBatch.Load() {
			return nil
		}
		return lightproto.VerifyBeacons(t.runtime.Network, &stored.Beacon)
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.Contains(t.omittedHeights, beacon.Head) {
		return
	}
	t.lastChainID++
	stored.chainID = t.lastChainID
	if previous := t.newest[beacon.RelayIndex]; previous != nil && beacon.IsRenewalOf(previous.Beacon) {
		stored.chainID = previous.chainID
	}
	t.newest = slices.Clone(t.newest)
	t.newest[beacon.RelayIndex] = stored
}

// verifyNewest checks all new beacons together, at a quarter of the cost of each.
func (t *beaconTable) verifyNewest() {
	newest, _ := t.getBeacons()
	batch := slices.DeleteFunc(slices.Clone(newest), func(stored *storedBeacon) bool { return stored == nil || stored.wasBatched.Swap(true) })
	beacons := make([]*lightproto.Beacon, len(batch))
	for index, stored := range batch {
		beacons[index] = &stored.Beacon
	}
	isValid := lightproto.VerifyBeacons(t.runtime.Network, beacons...) == nil
	for _, stored := range batch {
		stored.passedBatch.Store(isValid)
	}
}

func (t *beaconTable) getBeacons() (newest []*storedBeacon, unverifiedHeights []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.newest, t.unverifiedHeights
}

// canBackClaims reports whether this relay can give a light node everything that beacon claims.
func (t *beaconTable) canBackClaims(beacon lightproto.Beacon) bool {
	for _, claim := range beacon.Frauds {
		if !t.isOwnClaim(claim) && !slices.ContainsFunc(t.ledger.List(claim.Height, claim.Height, maxListedRecordCount), func(record ledger.Record) bool {
			return record.Rejected && lightproto.NewFraudClaim(claim.Height, record.Header.Hash()) == claim
		}) {
			return false
		}
	}
	return beacon.Head <= t.ledger.Head()
}

func (t *beaconTable) isOwnClaim(claim lightproto.FraudClaim) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.frauds, func(fraud recentFraud) bool { return fraud.claim == claim })
}

func (t *beaconTable) observeRecord(hash header.Hash) {
	if record, found := t.ledger.Get(hash); found && record.Verified && record.Certificate != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		head := max(t.verifiedHead, record.Header.Height)
		t.verifiedHead, t.verifiedMask = head, t.verifiedMask<<(head-t.verifiedHead)|1<<(head-record.Header.Height)
	}
}

func (t *beaconTable) observeFraud(rejected header.Header) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.frauds = append(t.frauds, recentFraud{lightproto.NewFraudClaim(rejected.Height, rejected.Hash()), time.Now()})
	t.frauds, t.tokens = t.frauds[max(0, len(t.frauds)-lightproto.MaxFraudClaimCount):], nil
}

// signBeacon returns this relay's beacon for the current interval.
func (t *beaconTable) signBeacon() lightproto.Beacon {
	prunedHeight := t.ledger.PrunedHeight()
	t.mutex.Lock()
	t.advanceChain(t.runtime.Now().Truncate(lightproto.BeaconInterval))
	beacon := lightproto.Beacon{RelayIndex: t.runtime.Self.Index, Time: t.tokenTime, Token: t.tokens[0]}
	if t.verifiedHead > prunedHeight {
		beacon.Head, beacon.VerifiedMask = t.verifiedHead, t.verifiedMask
	}
	t.frauds = removeExpiredClaims(t.frauds, t.runtime.Network.Retention)
	for _, fraud := range t.frauds {
		beacon.Frauds = append(beacon.Frauds, fraud.claim)
	}
	t.mutex.Unlock()
	beacon.Sign(t.runtime.Network, t.runtime.Key.Identity)
	t.addBeacon(beacon)
	return beacon
}

func removeExpiredClaims(frauds []recentFraud, retention time.Duration) []recentFraud {
	for ; len(frauds) > 0; frauds = frauds[1:] {
		age := time.Since(frauds[0].observedAt)
		if age <= lightproto.FraudClaimLifetime || (len(frauds) <= extendedClaimCount && age <= min(extendedClaimLifetime, retention/2)) {
			break
		}
	}
	return frauds
}

// advanceChain moves to the token for now.
func (t *beaconTable) advanceChain(now time.Time) {
	stepCount := now.Sub(t.tokenTime) / lightproto.BeaconInterval
	if stepCount >= 0 && stepCount < time.Duration(len(t.tokens)) {
		t.tokens, t.tokenTime = t.tokens[stepCount:], t.tokenTime.Add(stepCount*lightproto.BeaconInterval)
		return
	}
	t.tokens, t.tokenTime = make([]lightproto.Token, minChainLength+16*t.runtime.Self.Index), now
	_, _ = rand.Read(t.tokens[len(t.tokens)-1][:]) // crypto/rand.Read never returns an error.
	for index := len(t.tokens) - 1; index > 0; index-- {
		t.tokens[index-1] = t.tokens[index].ComputePrevious()
	}
}
