// Package scenario defines the scenario file format (docs/scenarios.md) and
// compiles a scenario into a Timeline, in which every group, block, event and
// read is explicit. Compilation is deterministic: every process that loads the
// same Timeline agrees on what happens to which node and when.
package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/devnet/history"
)

// FormatVersion is the version of the scenario file format.
const FormatVersion = 1

// Scenario is the content of a scenario file.
type Scenario struct {
	Version     int    `toml:"version"`
	Name        string `toml:"name"`
	Description string `toml:"description"`
	// Extends names a built-in scenario. This file overrides its settings and adds to its tables.
	Extends string `toml:"extends"`
	// Seed determines group members, churn and reads.
	Seed uint64 `toml:"seed"`
	// Settle is the longest wait for verdicts after the last block, event or read.
	Settle Duration `toml:"settle"`
	// MaxClientCount, if not 0, is the --max-clients of every relay.
	MaxClientCount int `toml:"max_clients"`
	// ShareSignatureChecks and Environment act like the devnet's flags, which take precedence.
	ShareSignatureChecks bool     `toml:"share_signature_checks"`
	Environment          []string `toml:"env"`
	// Require lists the checks for which a lack of evidence is a violation.
	Require     []history.Check  `toml:"require"`
	Limits      Limits           `toml:"limits"`
	Network     Network          `toml:"network"`
	RateLimits  RateLimits       `toml:"rate_limits"`
	RoundTrips  RoundTrips       `toml:"round_trips"`
	Groups      []GroupSpec      `toml:"group"`
	Blocks      []BlockSpec      `toml:"block"`
	Transitions []TransitionSpec `toml:"transition"`
	Events      []EventSpec      `toml:"event"`
	Readers     []ReaderSpec     `toml:"reader"`
	Followers   []FollowerSpec   `toml:"follower"`
	Tenants     []Tenant         `toml:"tenant"`
	Periods     []Period         `toml:"period"`
	// TenantIntervalCount is the number of intervals for which the tenants submit, unless there are Periods.
	TenantIntervalCount int `toml:"tenant_intervals"`
}

// Network holds the sizes that command-line flags may override.
type Network struct {
	// StandbyCount producers run beside producer 0, on its host.
	StandbyCount int      `toml:"standbys" json:"standbys,omitempty"`
	StorageCount int      `toml:"storage" json:"storage"`
	RelayCount   int      `toml:"relays" json:"relays"`
	LightCount   int      `toml:"light" json:"light"`
	GatewayCount int      `toml:"gateways" json:"gateways,omitempty"`
	BlockSize    Size     `toml:"block_size" json:"block_size"`
	Interval     Duration `toml:"interval" json:"interval"`
	Retention    Duration `toml:"retention" json:"retention"`
}

// RateLimits holds the network file's keys of the same names. The devnet chooses the value of a zero field.
type RateLimits struct {
	MinBlockInterval  Duration `toml:"min_block_interval" json:"min_block_interval,omitempty"`
	BurstBlockCount   int      `toml:"burst_block_count" json:"burst_block_count,omitempty"`
	MaxBytesPerSecond Size     `toml:"max_bytes_per_second" json:"max_bytes_per_second,omitempty"`
	BurstSize         Size     `toml:"burst_size" json:"burst_size,omitempty"`
}

// Limits holds optional bounds that the checker enforces; see history.Limits.
type Limits struct {
	// VerdictP99 is nil if the file omits it. An explicit zero also removes the limits of single blocks.
	VerdictP99        *Duration `toml:"verdict_p99" json:"verdict_p99,omitempty"`
	VerdictMax        Duration  `toml:"verdict_max" json:"verdict_max,omitempty"`
	CatchUpNewest     Duration  `toml:"catch_up_newest" json:"catch_up_newest,omitempty"`
	CatchUpAll        Duration  `toml:"catch_up_all" json:"catch_up_all,omitempty"`
	MinPooledVerdicts int       `toml:"min_pooled_verdicts" json:"min_pooled_verdicts,omitempty"`
	// Resident bounds the resident memory of each process, by role.
	Resident map[string]Size     `toml:"resident" json:"resident,omitempty"`
	Counts   history.CountLimits `toml:"counts" json:"counts,omitempty"`
}

// GetVerdictP99 returns the latency limit of the blocks that have none of their own, or 0.
func (limits Limits) GetVerdictP99() Duration { return *cmp.Or(limits.VerdictP99, new(Duration)) }

// Link describes a node's access link. Each field applies in each direction.
type Link struct {
	Delay     Duration  `toml:"delay" json:"delay,omitempty"`
	Jitter    Duration  `toml:"jitter" json:"jitter,omitempty"`
	Loss      Fraction  `toml:"loss" json:"loss,omitempty"`
	Bandwidth Bandwidth `toml:"bandwidth" json:"bandwidth,omitempty"`
}

// GroupSpec is a [[group]] table: a named set of nodes of one role.
type GroupSpec struct {
	Name     string   `toml:"name"`
	Role     Role     `toml:"role"`
	Fraction Fraction `toml:"fraction"`
	// Round is "down" (default), "up" or "below" (the largest count strictly under Fraction).
	Round   string `toml:"round"`
	Count   int    `toml:"count"`
	Indices []int  `toml:"indices"`
	// Epoch limits the selection to its servers. A size defaults it to FirstEpoch, and otherwise all epochs count.
	Epoch uint32 `toml:"epoch"`
	// Select is "random" (default), "first" or "worst-custody".
	Select string `toml:"select"`
	// Exclude names earlier groups whose members are not selected.
	Exclude  []string `toml:"exclude"`
	Collude  bool     `toml:"collude"`
	Behavior string   `toml:"behavior"`
	Options  Options  `toml:"options"`
	// Offline members do not run until a join event.
	Offline bool `toml:"offline"`
	// NATTimeout is the idle time after which a NAT silently drops a connection of these light nodes.
	NATTimeout Duration `toml:"nat_timeout"`
	Link
}

// BlockSpec is a [[block]] table: Count submissions, Every apart.
type BlockSpec struct {
	// At is the time of the first submission; nil means Every + Gap after the previous block.
	At       *Duration           `toml:"at"`
	Gap      Duration            `toml:"gap"`
	Count    int                 `toml:"count"`
	Every    *Duration           `toml:"every"`
	Size     Size                `toml:"size"`
	Behavior string              `toml:"behavior"`
	Options  Options             `toml:"options"`
	Label    string              `toml:"label"`
	Expect   history.Expectation `toml:"expect"`
	// Delayed exempts the blocks from Limits.VerdictP99.
	Delayed bool `toml:"delayed"`
	// VerdictP99, if set, replaces Limits.VerdictP99 for these blocks, also if they are Delayed.
	VerdictP99 Duration `toml:"verdict_p99"`
	// ReceiptMax, if set, bounds the time until the receipt of each of these blocks.
	ReceiptMax Duration `toml:"receipt_max"`
	// Counts bounds the mean costs of these blocks.
	Counts history.CountLimits `toml:"counts"`
	// VerdictCount, if set, lowers Count to the fewest blocks that yield that many verdicts.
	VerdictCount int `toml:"verdicts"`
}

// Schedule places an event or a reader on the timeline.
type Schedule struct {
	// At is relative to the start of the run, or to block AfterBlock (1-based) if that is set.
	At         Duration `toml:"at"`
	AfterBlock int      `toml:"after_block"`
	Duration   Duration `toml:"duration"`
}

// EventSpec is an [[event]] table. A Duration reverts the action after that time.
type EventSpec struct {
	Schedule
	Action   Action   `toml:"action"`
	Group    string   `toml:"group"`
	Groups   []string `toml:"groups"`
	Peers    []string `toml:"peers"`
	OneWay   bool     `toml:"one_way"`
	Disk     Disk     `toml:"disk"`
	DiskAge  Duration `toml:"disk_age"`
	Fraction Fraction `toml:"fraction"`
	Downtime Duration `toml:"downtime"`
	Offset   Duration `toml:"offset"`
	Link
	// Count and Every repeat the event.
	Count int      `toml:"count"`
	Every Duration `toml:"every"`
	// IsScaled multiplies the Fraction of a throttle by the slowdown of the machine against a reference.
	IsScaled bool `toml:"scaled"`
	// External declares a fault that something other than the devnet injects.
	External bool `toml:"external"`
	// Unrecoverable declares that too few light nodes remain after ActionDestroyCopies.
	Unrecoverable bool `toml:"unrecoverable"`
	// Label names the honest blocks that are scheduled during the event.
	Label string `toml:"label"`
}

// ReaderSpec is a [[reader]] table: whole-block reads at Rate per second.
type ReaderSpec struct {
	Schedule
	// Pattern is "skewed" (default) or "scan".
	Pattern string  `toml:"pattern"`
	Rate    float64 `toml:"rate"`
	// MayFail permits errors, but never wrong bytes.
	MayFail bool `toml:"may_fail"`
}

// NewDefault returns a scenario with the default network and no blocks or events.
func NewDefault() *Scenario {
	return &Scenario{
		Version: FormatVersion,
		Settle:  Duration(15 * time.Second),

		TenantIntervalCount: defaultIntervalCount,
		Network: Network{
			StorageCount: 12,
			RelayCount:   6,
			LightCount:   500,
			BlockSize:    8 << 20,
			Interval:     Duration(4 * time.Second),
			Retention:    Duration(5 * time.Minute),
		},
	}
}

// Parse decodes a scenario file and refuses unknown keys. Compile validates the values.
func Parse(content []byte) (*Scenario, error) { return NewDefault().Extend(content) }

// Extend is Parse for a file that starts from the settings and tables of scenario.
func (scenario *Scenario) Extend(content []byte) (*Scenario, error) {
	parsed := new(*scenario)
	parsed.Name, parsed.Groups, parsed.Blocks, parsed.Events, parsed.Readers = "", nil, nil, nil, nil
	parsed.Tenants, parsed.Periods, parsed.Transitions = nil, nil, nil
	parsed.Followers = nil
	parsed.Limits.VerdictP99 = nil // Decoding would write through the pointer into scenario.
	if err := tomlfile.Decode(content, parsed); err != nil {
		return nil, err
	}
	parsed.Limits.VerdictP99 = cmp.Or(parsed.Limits.VerdictP99, scenario.Limits.VerdictP99)
	parsed.Groups, parsed.Blocks = slices.Concat(scenario.Groups, parsed.Groups), slices.Concat(scenario.Blocks, parsed.Blocks)
	parsed.Events, parsed.Readers = slices.Concat(scenario.Events, parsed.Events), slices.Concat(scenario.Readers, parsed.Readers)
	parsed.Tenants, parsed.Transitions = slices.Concat(scenario.Tenants, parsed.Tenants), slices.Concat(scenario.Transitions, parsed.Transitions)
	parsed.Periods = slices.Concat(scenario.Periods, parsed.Periods)
	parsed.Followers = slices.Concat(scenario.Followers, parsed.Followers)
	if parsed.Version != FormatVersion {
		return nil, fmt.Errorf("unsupported scenario version %d, expected %d", parsed.Version, FormatVersion)
	}
	return parsed, nil
}

// Options holds the parameters of a behavior. The package that implements the
// behavior defines its keys.
type Options map[string]any

// Decode fills target, a pointer to a struct with toml tags, and refuses unknown keys.
func (options Options) Decode(target any) error {
	content, err := toml.Marshal(restoreIntegers(map[string]any(options)))
	if err != nil {
		return fmt.Errorf("encode options: %w", err)
	}
	if err := tomlfile.Decode(content, target); err != nil {
		return fmt.Errorf("options: %w", err)
	}
	return nil
}

// restoreIntegers reverts the conversion of integers to float64 by encoding/json.
func restoreIntegers(value any) any {
	switch typed := value.(type) {
	case float64:
		if integer := int64(typed); float64(integer) == typed {
			return integer
		}
	case []any:
		restored := make([]any, len(typed))
		for index, element := range typed {
			restored[index] = restoreIntegers(element)
		}
		return restored
	case map[string]any:
		restored := make(map[string]any, len(typed))
		for key, element := range typed {
			restored[key] = restoreIntegers(element)
		}
		return restored
	}
	return value
}
