package scenario

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	minServerCount = 6
	maxServerCount = 1000
	maxLightCount  = 1_000_000
	maxBlockSize   = Size(32 << 20)
	maxItemCount   = 1_000_000 // Bounds the blocks, the reads and the restarts of one churn event.
	maxDuration    = Duration(365 * 24 * time.Hour)
)

// Compile validates the scenario and expands it into a Timeline. The result
// depends only on the scenario and on blockSeed.
func (scenario *Scenario) Compile(blockSeed string) (*Timeline, error) {
	if err := scenario.validateSettings(); err != nil {
		return nil, err
	}
	timeline := &Timeline{
		Name:       scenario.Name,
		Seed:       scenario.Seed,
		BlockSeed:  blockSeed,
		Network:    scenario.Network,
		Require:    scenario.Require,
		Limits:     scenario.Limits,
		RateLimits: scenario.RateLimits,
		RoundTrips: scenario.RoundTrips,
		Settle:     scenario.Settle,

		MaxClientCount:      scenario.MaxClientCount,
		TenantIntervalCount: scenario.TenantIntervalCount,
	}
	if err := addTables("block", scenario.Blocks, timeline.addBlocks); err != nil {
		return nil, err
	}
	if err := addTables("transition", scenario.Transitions, timeline.addTransition); err != nil {
		return nil, err
	}
	if err := addTables("group", scenario.Groups, timeline.addGroup); err != nil {
		return nil, err
	}
	if len(scenario.Periods) > 0 && len(scenario.Tenants) == 0 {
		return nil, errors.New("a [[period]] table needs a [[tenant]] table")
	}
	if err := addTables("period", scenario.Periods, timeline.addPeriod); err != nil {
		return nil, err
	}
	if err := addTables("tenant", scenario.Tenants, timeline.addTenant); err != nil {
		return nil, err
	}
	if err := addTables("event", scenario.Events, timeline.addRepeatedEvents); err != nil {
		return nil, err
	}
	if err := addTables("reader", scenario.Readers, timeline.addReads); err != nil {
		return nil, err
	}
	if err := addTables("follower", scenario.Followers, timeline.addFollowers); err != nil {
		return nil, err
	}
	if producers, _ := timeline.resolveGroups("producer"); timeline.Network.StandbyCount+len(timeline.Tenants) > 0 && slices.ContainsFunc(producers.ListNodes(), timeline.IsMalicious) {
		return nil, errors.New("a scenario with a malicious producer cannot have standbys or tenants")
	}
	slices.SortStableFunc(timeline.Events, func(left, right Event) int { return cmp.Compare(left.At, right.At) })
	slices.SortStableFunc(timeline.Reads, func(left, right Read) int { return cmp.Compare(left.At, right.At) })
	return timeline, nil
}

func addTables[Spec any](tableName string, specs []Spec, add func(Spec) error) error {
	for index, spec := range specs {
		if err := add(spec); err != nil {
			return fmt.Errorf("[[%s]] number %d: %w", tableName, index+1, err)
		}
	}
	return nil
}

func (scenario *Scenario) validateSettings() error {
	processRoles := []string{history.RoleProducer, history.RoleStorage, history.RoleRelay, history.RoleSwarm, history.RoleGateway}
	for role := range scenario.Limits.Resident {
		if !slices.Contains(processRoles, role) {
			return fmt.Errorf("unknown role %q in limits.resident, expected one of %v", role, processRoles)
		}
	}
	network := scenario.Network
	return errors.Join(
		checkRange("standbys", network.StandbyCount, 0, roster.MaxProducerCount-1),
		checkRange("storage", network.StorageCount, minServerCount, maxServerCount),
		checkRange("relays", network.RelayCount, minServerCount, maxServerCount),
		checkRange("light", network.LightCount, 0, maxLightCount),
		checkRange("gateways", network.GatewayCount, 0, maxGatewayCount),
		checkRange("max_clients", scenario.MaxClientCount, 0, maxLightCount),
		checkRange("block size", network.BlockSize, 1, maxBlockSize),
		checkRange("interval", network.Interval, Duration(time.Millisecond), maxDuration),
		checkRange("retention", network.Retention, Duration(time.Second), maxDuration),
		checkDuration("settle", scenario.Settle),
		checkDuration("limits.verdict_p99", scenario.Limits.GetVerdictP99()),
		checkDuration("limits.verdict_max", scenario.Limits.VerdictMax),
		checkCountLimits(scenario.Limits.Counts),
		scenario.RoundTrips.validate(),
	)
}

func checkCountLimits(limits history.CountLimits) error {
	for name, limit := range limits {
		if !slices.Contains(history.CountNames, name) {
			return fmt.Errorf("unknown count %q, expected one of %v", name, history.CountNames)
		}
		if err := checkRange(name, limit, 0.001, 1e9); err != nil {
			return err
		}
	}
	return nil
}

func checkRange[Value cmp.Ordered](name string, value, minimum, maximum Value) error {
	if value >= minimum && value <= maximum { // False for NaN.
		return nil
	}
	return fmt.Errorf("%s %v out of range [%v, %v]", name, value, minimum, maximum)
}

// checkDuration also refuses a bare TOML integer, which decodes as nanoseconds.
func checkDuration(name string, value Duration) error {
	if value > 0 && time.Duration(value) < 100*time.Microsecond {
		return fmt.Errorf("%s %v is below 100µs, expected a string with a unit such as \"4s\"", name, value)
	}
	return checkRange(name, value, 0, maxDuration)
}

// newRandom returns a generator that depends only on the seed and on purpose,
// so that adding a table to a scenario does not change the draws of the others.
func (timeline *Timeline) newRandom(purpose ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, timeline.Seed, purpose))))
}

// resolveStart returns the start of schedule relative to the start of the run.
func (timeline *Timeline) resolveStart(schedule Schedule) (Duration, error) {
	if err := checkRange("after_block", schedule.AfterBlock, 0, len(timeline.Blocks)); err != nil {
		return 0, err
	}
	start := schedule.At
	if schedule.AfterBlock > 0 {
		start += timeline.Blocks[schedule.AfterBlock-1].At
	}
	return start, cmp.Or(
		checkDuration("at", max(schedule.At, -schedule.At)),
		checkDuration("at", start),
		checkDuration("duration", schedule.Duration),
	)
}
