package plan

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// interactiveBlockInterval is the time per block of the largest size if users set the load.
	interactiveBlockInterval = 250 * time.Millisecond
	// rateHeadroom is the least ratio of an admitted rate to the steady load. It lets a
	// backlog drain, and the default limits have it at the reference load.
	rateHeadroom = 1.3
	// maxRateDoublingCount keeps the block interval above the network file's minimum of 1 ms.
	maxRateDoublingCount = 11
)

// chooseRateLimits returns the limits that the scenario states, and for the others values that fit the load.
func (plan *Plan) chooseRateLimits() roster.Parameters {
	timeline := plan.Timeline
	fitted := fitRateLimits(timeline)
	if len(timeline.Tenants) > 0 {
		fitted = fitTenantLimits(timeline)
	} else if len(timeline.Blocks) == 0 {
		interval := min(interactiveBlockInterval, time.Duration(timeline.Network.Interval)/2)
		fitted = roster.Parameters{MinBlockInterval: interval}.WithVersion3Limits()
	}
	stated := timeline.RateLimits
	return roster.Parameters{
		MaxBlockSize:      fitted.MaxBlockSize,
		MinBlockInterval:  cmp.Or(time.Duration(stated.MinBlockInterval), fitted.MinBlockInterval),
		BurstBlockCount:   cmp.Or(stated.BurstBlockCount, fitted.BurstBlockCount),
		MaxBytesPerSecond: cmp.Or(int64(stated.MaxBytesPerSecond), fitted.MaxBytesPerSecond),
		BurstSize:         cmp.Or(int64(stated.BurstSize), fitted.BurstSize),
	}
}

// WriteRateLimitNotice prints the rate limits that differ from the defaults of a new network, if any do.
func (plan *Plan) WriteRateLimitNotice(output io.Writer) {
	var differences []string
	compareLimit := func(key string, value, defaultValue any) {
		if value != defaultValue {
			differences = append(differences, fmt.Sprintf("%s %v instead of %v", key, value, defaultValue))
		}
	}
	limits := plan.chooseRateLimits()
	compareLimit("min_block_interval", limits.MinBlockInterval, roster.DefaultMinBlockInterval)
	compareLimit("burst_block_count", limits.BurstBlockCount, roster.DefaultBurstBlockCount)
	compareLimit("max_bytes_per_second", scenario.Size(limits.MaxBytesPerSecond), scenario.Size(roster.DefaultMaxBytesPerSecond))
	compareLimit("burst_size", scenario.Size(limits.BurstSize), scenario.Size(roster.DefaultBurstSize))
	if len(differences) > 0 {
		fmt.Fprintf(output, "rate limits differ from those of \"dasnet network create\": %s\n", strings.Join(differences, ", "))
	}
}

// fitRateLimits returns the default limits, raised where they would delay a block of timeline.
func fitRateLimits(timeline *scenario.Timeline) roster.Parameters {
	blocks := tokenBucket{
		rate: 1 / roster.DefaultMinBlockInterval.Seconds(), getCost: func(int) float64 { return 1 },
		burst: roster.DefaultBurstBlockCount, maxBurst: roster.MaxBurstBlockCount,
	}.fitTimeline(timeline)
	bytes := tokenBucket{
		rate: roster.DefaultMaxBytesPerSecond, getCost: func(blockSize int) float64 { return float64(blockSize) },
		burst: roster.DefaultBurstSize, maxBurst: roster.MaxBurstSize,
	}.fitTimeline(timeline)
	return roster.Parameters{
		MinBlockInterval:  time.Duration(float64(time.Second) / blocks.rate).Round(time.Millisecond),
		BurstBlockCount:   int(blocks.burst),
		MaxBytesPerSecond: int64(bytes.rate),
		BurstSize:         int64(bytes.burst),
	}
}

// tokenBucket is one of the network's two rate limits.
type tokenBucket struct {
	rate            float64 // tokens per second
	burst, maxBurst float64
	getCost         func(blockSize int) float64
}

// fitTimeline doubles the rate until it covers the steady load and a valid burst covers the rest.
func (b tokenBucket) fitTimeline(timeline *scenario.Timeline) tokenBucket {
	arrivals, network := listArrivals(timeline), timeline.Network
	steadyRate := b.getCost(int(network.BlockSize)) / time.Duration(network.Interval).Seconds()
	for range maxRateDoublingCount {
		if b.rate >= rateHeadroom*steadyRate && b.computeRequiredBurst(arrivals) <= b.maxBurst {
			break
		}
		b.rate *= 2
	}
	b.burst = min(max(b.burst, b.computeRequiredBurst(arrivals)), b.maxBurst)
	return b
}

// computeRequiredBurst returns the capacity with which no block waits, plus one block for jitter.
func (b tokenBucket) computeRequiredBurst(arrivals []scenario.Block) (burst float64) {
	var deficit float64
	var previous scenario.Duration
	for _, block := range arrivals {
		cost, refill := b.getCost(block.Size), b.rate*time.Duration(block.At-previous).Seconds()
		deficit = max(0, deficit-refill) + cost
		burst = max(burst, deficit+cost)
		previous = block.At
	}
	return math.Ceil(burst)
}

// listArrivals returns the blocks with the times at which they may reach the servers.
// A fault can hold back consecutive delayed blocks until the last of them is due.
func listArrivals(timeline *scenario.Timeline) []scenario.Block {
	if len(timeline.Events) == 0 {
		return timeline.Blocks
	}
	arrivals := slices.Clone(timeline.Blocks)
	for index := len(arrivals) - 2; index >= 0; index-- {
		if arrivals[index].Delayed && arrivals[index+1].Delayed {
			arrivals[index].At = arrivals[index+1].At
		}
	}
	return arrivals
}
