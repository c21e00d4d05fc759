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
	Steer               = "steer"
	DelayDelivery       = "delay-delivery"
	BadEncoding         = "bad-encoding"
	ForgedFraudProof    = "forged-fraud-proof"
	Equivocate          = "equivocate"
	HugeHeight          = "huge-height"
	HeaderFlood         = "header-flood"
)

// Values of Options.Audience.
const (
	AudienceEveryone    = "everyone"
	AudienceFirstAskers = "first-askers"
	AudienceOneEntry    = "one-entry"
	AudienceVictim      = "victim"
	AudienceRetries     = "retries"
	AudienceLateJoiners = "late-joiners"
	AudienceHeaderToFew = "header-to-few"
)

// Values of Options.Release and Options.Method.
const (
	ReleaseCell  = "cell"
	ReleaseBlock = "block"
	MethodDrop   = "drop"
	MethodDelay  = "delay"
)

const defaultDuration = 12 * time.Second // Exceeds the deadline of P3.

// Options holds the options of all behaviors.
type Options struct {
	// Duration is how long colluding relays act, and the delay of a release.
	Duration scenario.Duration `toml:"duration"`
	Pattern  string            `toml:"pattern"`
	Release  string            `toml:"release"`
	Audience string            `toml:"audience"`
	Method   string            `toml:"method"`
	Defect   string            `toml:"defect"`
	// Quadrant locates a wrong cell: 0 to 3 in row-major order.
	Quadrant      int  `toml:"quadrant"`
	HideRoots     bool `toml:"hide_roots"`
	SilentEntries bool `toml:"silent_entries"`
	// Split is the share of honest servers that complete the first of two blocks first.
	Split scenario.Fraction `toml:"split"`
	// Height defaults to the block's position in the timeline, starting at 1.
	Height uint64 `toml:"height"`
}

// behavior is the correct outcome of an attack and its options. A nil value
// list accepts any value of the option's type.
type behavior struct {
	expected history.Expectation
	options  map[string][]string
}

var behaviors = map[string]behavior{
	scenario.BehaviorHonest: {history.ExpectAvailable, nil},
	Withhold: {history.ExpectUnknown, map[string][]string{
		"pattern": {patternMinimal, patternRows, patternAll}, "release": {ReleaseCell, ReleaseBlock},
	}},
	WithholdAllCollude: {history.ExpectSamplingOnly, map[string][]string{"pattern": {patternMinimal, patternRandom}}},
	SelectiveDisclosure: {history.ExpectRebuildable, map[string][]string{"audience": {
		AudienceEveryone, AudienceFirstAskers, AudienceOneEntry, AudienceVictim, AudienceRetries, AudienceLateJoiners, AudienceHeaderToFew,
	}}},
	Steer: {history.ExpectRebuildable, map[string][]string{"method": {MethodDrop, MethodDelay}}},
	BadEncoding: {history.ExpectRejected, map[string][]string{
		"defect":   {defectCell, defectRow, defectRowRoot, defectColumnRoot, defectPadding},
		"quadrant": {"0", "1", "2", "3"}, "hide_roots": nil, "silent_entries": nil,
	}},
	DelayDelivery:    {history.ExpectAvailable, nil},
	ForgedFraudProof: {history.ExpectAvailable, nil},
	Equivocate:       {history.ExpectRebuildable, map[string][]string{"split": nil}},
	HugeHeight:       {history.ExpectRebuildable, map[string][]string{"height": nil}},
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
		return Attack{}, fmt.Errorf("unknown behavior %q, expected one of %v", block.Behavior, slices.Sorted(maps.Keys(behaviors)))
	}
	options := Options{Duration: scenario.Duration(defaultDuration), Split: 0.5, Height: uint64(blockIndex + 1)}
	if block.Behavior == HugeHeight {
		options.Height = header.MaxHeight
	}
	if err := cmp.Or(definition.checkOptions(block), block.Options.Decode(&options)); err != nil {
		return Attack{}, err
	}
	if options.Height == 0 || options.Height > header.MaxHeight {
		return Attack{}, fmt.Errorf("height %d out of range [1, %d]", options.Height, header.MaxHeight)
	}
	if options.HideRoots {
		definition.expected = history.ExpectNeverAvailable
	}
	block.Expect = cmp.Or(block.Expect, definition.expected)
	return Attack{Options: options, Block: block, timeline: timeline}, nil
}

func (b behavior) checkOptions(block scenario.Block) error {
	for name, value := range block.Options {
		accepted, found := b.options[name]
		if !found && name != "duration" {
			return fmt.Errorf("behavior %q does not accept option %q", block.Behavior, name)
		}
		if accepted != nil && !slices.Contains(accepted, fmt.Sprint(value)) {
			return fmt.Errorf("option %q has value %v, expected one of %v", name, value, accepted)
		}
	}
	return nil
}

func (a Attack) newRandom() *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "dasnet attack %s %d", a.timeline.BlockSeed, a.Block.Index))))
}
