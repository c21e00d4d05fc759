package relay

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/ledger"
	"github.com/baltra/dasnet/internal/lightproto"
)

const (
	// fraudClaimLifetime is how long beacons mention a fraud proof.
	fraudClaimLifetime = 20 * time.Second
	// minChainLength is the length of relay 0's token chains. Others' are longer, so that chains end at different times.
	minChainLength = 4096
)

// beaconTable signs this relay's beacons and holds the newest of every relay, for light nodes' audits.
type beaconTable struct {
	*peers

	mutex                      sync.Mutex
	newest                     []*storedBeacon // By relay index.
	lastChainID                uint64
	verifiedHead, verifiedMask uint64
	frauds                     []recentFraud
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
}

type recentFraud struct {
	claim    lightproto.FraudClaim
	deadline time.Time
}

func newBeaconTable(links *peers) *beaconTable {
	return &beaconTable{peers: links, newest: make([]*storedBeacon, links.relayCount())}
}

func (t *beaconTable) addBeacon(beacon lightproto.Beacon) {
	if !t.canBackClaims(beacon) {
		return
	}
	stored := &storedBeacon{Beacon: beacon, verify: sync.OnceValue(func() error { return beacon.Verify(t.runtime.Network) })}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastChainID++
	stored.chainID = t.lastChainID
	if previous := t.newest[beacon.RelayIndex]; previous != nil {
		if renewed := previous.Beacon; renewed.Renew(beacon.Token) && renewed.Time.Equal(beacon.Time) {
			stored.chainID = previous.chainID
		}
	}
	t.newest[beacon.RelayIndex] = stored
}

// canBackClaims reports whether this relay can give a light node everything that beacon claims.
func (t *beaconTable) canBackClaims(beacon lightproto.Beacon) bool {
	for _, claim := range beacon.Frauds {
		if !slices.ContainsFunc(t.ledger.List(claim.Height, claim.Height, maxListedRecordCount), func(record ledger.Record) bool {
			return record.Rejected && lightproto.NewFraudClaim(claim.Height, record.Header.Hash()) == claim
		}) {
			return false
		}
	}
	return beacon.Head <= t.ledger.Head()
}

// answerAudit selects a quorum of fresh beacons, preferably renewals of those that the client knows, and returns them too.
func (t *beaconTable) answerAudit(audit *lightproto.Audit, known []*storedBeacon) (*lightproto.Beacons, []*storedBeacon) {
	t.mutex.Lock()
	candidates := slices.Clone(t.newest)
	t.mutex.Unlock()
	quorum, now := lightproto.GetBeaconQuorum(len(candidates)), t.runtime.Now()
	answer, selected := &lightproto.Beacons{Renewals: make([]lightproto.Renewal, 0, quorum)}, known[:0]
	for _, previous := range known {
		stored := candidates[previous.RelayIndex]
		switch {
		case stored.chainID != previous.chainID || !stored.IsFresh(audit.Time, now):
			continue
		case audit.AcceptsRenewals:
			answer.Renewals = append(answer.Renewals, lightproto.Renewal{RelayIndex: stored.RelayIndex, Token: stored.Token})
		case stored.verify() != nil:
			continue
		default:
			answer.Beacons = append(answer.Beacons, stored.Beacon)
		}
		selected, candidates[stored.RelayIndex] = append(selected, stored), nil
	}
	if len(selected) == quorum {
		return answer, selected
	}
	candidates = slices.DeleteFunc(candidates, func(stored *storedBeacon) bool { return stored == nil })
	slices.SortFunc(candidates, func(a, b *storedBeacon) int {
		return cmp.Compare(a.Time.Sub(audit.Time).Abs(), b.Time.Sub(audit.Time).Abs())
	})
	for _, stored := range candidates {
		if len(selected) < quorum && stored.verify() == nil {
			answer.Beacons, selected = append(answer.Beacons, stored.Beacon), append(selected, stored)
		}
	}
	return answer, selected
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
	t.frauds = append(t.frauds, recentFraud{lightproto.NewFraudClaim(rejected.Height, rejected.Hash()), time.Now().Add(fraudClaimLifetime)})
	t.frauds, t.tokens = t.frauds[max(0, len(t.frauds)-lightproto.MaxFraudClaimCount):], nil
}

// signBeacon returns this relay's next beacon, or false if none is due.
func (t *beaconTable) signBeacon() (lightproto.Beacon, bool) {
	prunedHeight := t.ledger.PrunedHeight()
	t.mutex.Lock()
	isDue := t.advanceChain(time.UnixMilli(t.runtime.Now().UnixMilli()))
	beacon := lightproto.Beacon{RelayIndex: t.runtime.Self.Index, Time: t.tokenTime, Token: t.tokens[0]}
	if t.verifiedHead > prunedHeight {
		beacon.Head, beacon.VerifiedMask = t.verifiedHead, t.verifiedMask
	}
	t.frauds = slices.DeleteFunc(t.frauds, func(fraud recentFraud) bool { return time.Now().After(fraud.deadline) })
	for _, fraud := range t.frauds {
		beacon.Frauds = append(beacon.Frauds, fraud.claim)
	}
	t.mutex.Unlock()
	if isDue {
		beacon.Sign(t.runtime.Network, t.runtime.Key.Identity)
		t.addBeacon(beacon)
	}
	return beacon, isDue
}

// advanceChain moves to the token for now, and reports whether it is a new one.
func (t *beaconTable) advanceChain(now time.Time) bool {
	stepCount := now.Sub(t.tokenTime) / lightproto.BeaconInterval
	if stepCount >= 0 && stepCount < time.Duration(len(t.tokens)) {
		t.tokens, t.tokenTime = t.tokens[stepCount:], t.tokenTime.Add(stepCount*lightproto.BeaconInterval)
		return stepCount > 0
	}
	t.tokens, t.tokenTime = make([]lightproto.Token, minChainLength+16*t.runtime.Self.Index), now
	_, _ = rand.Read(t.tokens[len(t.tokens)-1][:]) // crypto/rand.Read never returns an error.
	for index := len(t.tokens) - 1; index > 0; index-- {
		t.tokens[index-1] = t.tokens[index].ComputePrevious()
	}
	return true
}
