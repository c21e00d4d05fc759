// Package attack interprets the behavior of a scenario's block, and builds the
// squares, withheld sets and forged proofs that it needs. The results depend
// only on the timeline, so all colluding processes agree. It performs no I/O.
package attack

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// Behaviors of a block. docs/adversary.md describes them.
const (
	Withhold            = "withhold"
	WithholdAllCollude  = "withhold-all-collude"
	SelectiveDisclosure = "selective-disclosure"
	PartialDisclosure   = "partial-disclosure"
	OfferPruned         = "offer-pruned"
	Steer               = "steer"
	DelayDelivery       = "delay-delivery"
	BadEncoding         = "bad-encoding"
	ForgedFraudProof    = "forged-fraud-proof"
	Equivocate          = "equivocate"
	HugeHeight          = "huge-height"
	HeaderFlood         = "header-flood"
	RetiredKeys         = "retired-keys"
)

// Values of Options.Audience, whose default is AudienceEveryone:
//
//   - everyone: every circuit that ends at a colluding exit.
//   - first-askers: the oldest circuits, as many as 3,000 light nodes have, or half of all if that is fewer.
//   - one-entry and victim: the clients of one colluding entry, and one of them.
//   - retries: the circuits that were opened after the block.
//   - late-joiners: the same, and at colluding entries only the clients that connected after the block.
//   - header-to-few: three clients of each colluding entry. Nobody else gets the header.
//
// An exit cannot tell whose circuit it serves, so it answers every circuit that may belong to the audience, and
// colluding middles and entries drop the rest. Samples that pass through honest ones reach other light nodes too.
const (
	AudienceEveryone    = "everyone"
	AudienceFirstAskers = "first-askers"
	AudienceOneEntry    = "one-entry"
	AudienceVictim      = "victim"
	AudienceRetries     = "retries"
	AudienceLateJoiners = "late-joiners"
	AudienceHeaderToFew = "header-to-few"
)

// Values of Options.Release, Options.Method and Options.Circuits.
const (
	ReleaseCell     = "cell"
	ReleaseBlock    = "block"
	MethodDrop      = "drop"
	MethodDelay     = "delay"
	CircuitsFirst   = "first"
	CircuitsRandom  = "random"
	CircuitsOnePath = "one-path"
)

// Values of Options.Delivery.
const (
	DeliverySlow      = "slow"
	DeliveryTruncated = "truncated"
)

const defaultDuration = 12 * time.Second // Exceeds the deadline of P3.

// Options holds the options of all behaviors.
type Options struct {
	// Duration is how long colluding relays act, and the delay of a release.
	Duration scenario.Duration `toml:"duration"`
	// Pattern selects the withheld cells: "minimal" (the default; (k+1) x (k+1) cells on random rows and
	// columns), "rows" (k+1 rows), "all", or for WithholdAllCollude "random" (as many as "minimal", anywhere).
	Pattern string `toml:"pattern"`
	// Release later discloses one more "cell", which repairs the minimal pattern, or the whole "block".
	Release  string `toml:"release"`
	Audience string `toml:"audience"`
	// Method is "drop" (the default) or "delay", by 4 s.
	Method string `toml:"method"`
	// Defect is "cell" (the default), "row" (a valid row that breaks the columns), "row-root", "column-root",
	// "padding" or "subtree" (a wrong root among undisclosed rows, which forces a fraud proof of 1.1 MB for 8 MiB).
	Defect string `toml:"defect"`
	// Circuits selects those that exits answer in each class: the "first" to have arrived (the default), "random"
	// ones, or with "one-path" all whose middle is relay 0 and whose exit is relay 1, retries included.
	Circuits string `toml:"circuits"`
	// Disclosure is the number of cells that light nodes may retain, relative to the number that rebuilds the block.
	Disclosure scenario.Fraction `toml:"disclosure"`
	// Quadrant locates a wrong cell: 0 to 3 in row-major order.
	Quadrant int `toml:"quadrant"`
	// HideRoots discloses only k+1 rows and no root list, which may be too little for a fraud proof.
	// The block may then stay unknown if over a third of the storage nodes collude.
	HideRoots bool `toml:"hide_roots"`
	// SilentEntries makes colluding relays, up to a third of all, send no evidence. A third of their connections get the header
	// and samples, a third everything but this block, and a third nothing. The first two also get false notices and statuses.
	SilentEntries bool `toml:"silent_entries"`
	// FloodNotices makes silent entries exceed a light node's quota of fraud notices.
	FloodNotices bool `toml:"flood_notices"`
	// Delivery is how silent entries answer a request for the fraud proof. By default they do not.
	// They offer it first, and send a part every 3 s ("slow") or all but the last part ("truncated").
	Delivery string `toml:"delivery"`
	// Split is the share of honest servers that complete the first of two blocks first.
	Split scenario.Fraction `toml:"split"`
	// RenewOnRelays makes the producer restart the block's retention on the honest relays, but on no storage node.
	RenewOnRelays bool `toml:"renew_on_relays"`
	// Height defaults to the block's position in the timeline, starting at 1.
	Height uint64 `toml:"height"`
}

// optionValues holds the accepted values of each option. A nil list accepts any value of the option's type.
type optionValues map[string][]string

// behavior is the correct outcome of an attack, and its options besides "duration".
type behavior struct {
	expected history.Expectation
	options  optionValues
}

var behaviors = map[string]behavior{
	scenario.BehaviorHonest: {history.ExpectAvailable, nil},
	Withhold: {history.ExpectUnknown, optionValues{
		"pattern": {patternMinimal, patternRows, patternAll}, "release": {ReleaseCell, ReleaseBlock},
	}},
	WithholdAllCollude: {history.ExpectSamplingOnly, optionValues{"pattern": {patternMinimal, patternRandom}}},
	SelectiveDisclosure: {history.ExpectRebuildable, optionValues{"audience": {
		AudienceEveryone, AudienceFirstAskers, AudienceOneEntry, AudienceVictim, AudienceRetries, AudienceLateJoiners,
		AudienceHeaderToFew,
	}}},
	PartialDisclosure: {history.ExpectUnknown, optionValues{
		"circuits": {CircuitsFirst, CircuitsRandom, CircuitsOnePath}, "disclosure": nil,
	}},
	OfferPruned: {history.ExpectUnknown, optionValues{"renew_on_relays": nil}},
	Steer:       {history.ExpectRebuildable, optionValues{"method": {MethodDrop, MethodDelay}}},
	BadEncoding: {history.ExpectRejected, optionValues{
		"defect":   {defectCell, defectRow, defectRowRoot, defectColumnRoot, defectPadding, defectSubtree},
		"quadrant": {"0", "1", "2", "3"}, "hide_roots": nil, "silent_entries": nil,
		"delivery": {DeliverySlow, DeliveryTruncated}, "flood_notices": nil,
	}},
	DelayDelivery:    {history.ExpectAvailable, nil},
	ForgedFraudProof: {history.ExpectAvailable, nil},
	Equivocate:       {history.ExpectRebuildable, optionValues{"split": nil}},
	HugeHeight:       {history.ExpectRebuildable, optionValues{"height": nil}},
	RetiredKeys:      {history.ExpectNeverAvailable, nil},
	HeaderFlood:      {history.ExpectNeverAvailable, nil},
}

// Attack is a block of a timeline with its decoded options. Expect is always set.
type Attack struct {
	Options
	Block    scenario.Block
	timeline *scenario.Timeline
}

// New validates the behavior and the options of timeline.Blocks[blockIndex].
func New(timeline *scenario.Timeline, blockIndex int) (Attack, error) {
	if blockIndex < 0 || blockIndex >= len(timeline.Blocks) {
		return Attack{}, fmt.Errorf("blockIndex %d out of range [0, %d)", blockIndex, len(timeline.Blocks))
	}
	block := timeline.Blocks[blockIndex]
	definition, found := behaviors[block.Behavior]
	if !found {
		return Attack{}, fmt.Errorf("unknown behavior %q, expected one of %v", block.Behavior,
			slices.Sorted(maps.Keys(behaviors)))
	}
	options := Options{
		Duration: scenario.Duration(defaultDuration), Method: MethodDrop, Disclosure: 0.9, Split: 0.5,
		Height: uint64(blockIndex + 1),
	}
	if block.Behavior == HugeHeight {
		options.Height = header.MaxHeight
	}
	accepted := optionValues{"duration": nil}
	maps.Copy(accepted, definition.options)
	if err := cmp.Or(accepted.checkOptions(block.Behavior, block.Options), block.Options.Decode(&options)); err != nil {
		return Attack{}, err
	}
	if options.Height == 0 || options.Height > header.MaxHeight {
		return Attack{}, fmt.Errorf("height %d out of range [1, %d]", options.Height, header.MaxHeight)
	}
	options.SilentEntries = options.SilentEntries || options.FloodNotices || options.Delivery != ""
	if options.HideRoots && canPreventCertificates(timeline) {
		definition.expected = history.ExpectNeverAvailable
	}
	block.Expect = cmp.Or(block.Expect, definition.expected)
	return Attack{Options: options, Block: block, timeline: timeline}, nil
}

// canPreventCertificates reports whether the honest storage nodes are fewer than a quorum.
func canPreventCertificates(timeline *scenario.Timeline) bool {
	storageCount, colluderCount := timeline.Network.StorageCount, 0
	for index := range storageCount {
		groups := timeline.ListGroups(scenario.Node{Role: scenario.RoleStorage, Index: index})
		if slices.ContainsFunc(groups, func(group scenario.Group) bool { return group.Collude }) {
			colluderCount++
		}
	}
	return colluderCount > (storageCount+2)/3
}

func (v optionValues) checkOptions(behaviorName string, options scenario.Options) error {
	for name, value := range options {
		accepted, found := v[name]
		if !found {
			return fmt.Errorf("behavior %q does not accept option %q", behaviorName, name)
		}
		if accepted != nil && !slices.Contains(accepted, fmt.Sprint(value)) {
			return fmt.Errorf("option %q has value %v, expected one of %v", name, value, accepted)
		}
	}
	return nil
}

func (a Attack) newRandom() *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "dasnet attack %s %d", a.timeline.BlockSeed,
		a.Block.Index))))
}
