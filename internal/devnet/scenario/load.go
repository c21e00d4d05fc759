package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

var expectations = []history.Expectation{
	history.ExpectAvailable, history.ExpectUnknown, history.ExpectRejected,
	history.ExpectNeverAvailable, history.ExpectRebuildable, history.ExpectSamplingOnly,
}

// zipfExponent gives the newest of 50 readable blocks about 43% of skewed reads.
const zipfExponent = 1.5

func (timeline *Timeline) addBlocks(spec BlockSpec) error {
	block := Block{
		At:       spec.Gap,
		Size:     int(cmp.Or(spec.Size, timeline.Network.BlockSize)),
		Behavior: cmp.Or(spec.Behavior, BehaviorHonest),
		Options:  spec.Options,
		Label:    cmp.Or(spec.Label, spec.Behavior, BehaviorHonest),
		Expect:   spec.Expect,
		Delayed:  spec.Delayed,
		Counts:   spec.Counts,
	}
	if block.Behavior == BehaviorHonest {
		block.Expect = cmp.Or(spec.Expect, history.ExpectAvailable)
	} else if spec.VerdictP99 != 0 {
		return fmt.Errorf("verdict_p99 applies only to honest blocks, but the behavior is %q", block.Behavior)
	} else if spec.ReceiptMax != 0 {
		return fmt.Errorf("receipt_max applies only to honest blocks, but the behavior is %q", block.Behavior)
	}
	if limit := timeline.Limits.VerdictP99; limit == nil || *limit != 0 {
		block.VerdictP99, block.ReceiptMax = spec.VerdictP99, spec.ReceiptMax
	}
	if block.Expect != "" && !slices.Contains(expectations, block.Expect) {
		return fmt.Errorf("unknown expect %q, expected one of %v", block.Expect, expectations)
	}
	every := *cmp.Or(spec.Every, &timeline.Network.Interval)
	var previous Duration
	if len(timeline.Blocks) > 0 {
		previous = timeline.Blocks[len(timeline.Blocks)-1].At
		block.At += previous + every
	}
	if spec.At != nil {
		block.At = *spec.At
	}
	count := cmp.Or(spec.Count, 1)
	if spec.VerdictCount > 0 {
		count = min(count, (spec.VerdictCount-1)/max(timeline.Network.LightCount, 1)+1)
	}
	if err := errors.Join(
		checkRange("count", count, 1, maxItemCount-len(timeline.Blocks)),
		checkRange("size", block.Size, 1, int(maxBlockSize)),
		checkDuration("every", every),
		checkDuration("gap", spec.Gap),
		checkDuration("verdict_p99", spec.VerdictP99),
		checkDuration("receipt_max", spec.ReceiptMax),
		checkCountLimits(spec.Counts),
		checkDuration("at", block.At),
	); err != nil {
		return err
	}
	for range count {
		if err := checkRange("at", block.At, previous, maxDuration); err != nil {
			return fmt.Errorf("blocks must be in time order: %w", err)
		}
		block.Index = len(timeline.Blocks)
		timeline.Blocks = append(timeline.Blocks, block)
		timeline.End = max(timeline.End, block.At)
		block.At += every
	}
	return nil
}

// addReads schedules reads of blocks that are at least one interval old and in
// the newer half of the retention window, so that every read must succeed.
func (timeline *Timeline) addReads(spec ReaderSpec) error {
	start, err := timeline.resolveStart(spec.Schedule)
	if err != nil {
		return err
	}
	if spec.Pattern != "" && spec.Pattern != "skewed" && spec.Pattern != "scan" {
		return fmt.Errorf("unknown pattern %q, expected skewed or scan", spec.Pattern)
	}
	duration := cmp.Or(spec.Duration, timeline.End-start)
	readCount := spec.Rate * time.Duration(duration).Seconds()
	if err := cmp.Or(
		checkRange("rate", spec.Rate, 0.001, 10_000),
		checkRange("rate x duration", readCount, 1, float64(maxItemCount-len(timeline.Reads))),
	); err != nil {
		return err
	}
	random := timeline.newRandom("reader", len(timeline.Reads))
	blockIndex := -1
	for readIndex := range int(readCount) {
		at := start + Duration(float64(readIndex)/spec.Rate*1e9)
		first := timeline.countBlocksUntil(at - timeline.Network.Retention/2)
		last := timeline.countBlocksUntil(at-timeline.Network.Interval) - 1
		if last < first {
			continue
		}
		if spec.Pattern != "scan" {
			blockIndex = last - int(rand.NewZipf(random, zipfExponent, 1, uint64(last-first)).Uint64())
		} else if blockIndex++; blockIndex < first || blockIndex > last {
			blockIndex = first
		}
		if timeline.Blocks[blockIndex].Behavior == BehaviorHonest {
			timeline.Reads = append(timeline.Reads, Read{At: at, BlockIndex: blockIndex, MayFail: spec.MayFail})
			timeline.End = max(timeline.End, at)
		}
	}
	return nil
}

// countBlocksUntil returns the number of blocks scheduled at or before limit.
func (timeline *Timeline) countBlocksUntil(limit Duration) int {
	return sort.Search(len(timeline.Blocks), func(index int) bool { return timeline.Blocks[index].At > limit })
}

// labelBlocks sets the label of the unlabelled honest blocks in [start, end].
func (timeline *Timeline) labelBlocks(start, end Duration, label string) {
	for index := timeline.countBlocksUntil(start - 1); index < timeline.countBlocksUntil(end); index++ {
		if timeline.Blocks[index].Label == BehaviorHonest {
			timeline.Blocks[index].Label = label
		}
	}
}

// ResizeBlocks truncates or extends the block list to blockCount before the
// timeline is shared. A timeline without events repeats its blocks; any other
// gains honest blocks. A truncation drops the transitions whose epochs might get no block. One that has only tenants lets them submit for blockCount intervals.
func (timeline *Timeline) ResizeBlocks(blockCount int) error {
	if err := checkRange("blocks", blockCount, 0, maxItemCount); err != nil {
		return err
	}
	original := timeline.Blocks
	if len(timeline.Tenants) > 0 && (len(original) == 0 || blockCount == 0) {
		timeline.TenantIntervalCount, blockCount = blockCount, 0
	}
	timeline.Blocks = original[:min(blockCount, len(original))]
	timeline.Reads = slices.DeleteFunc(timeline.Reads, func(read Read) bool { return read.BlockIndex >= blockCount })
	for index := len(original); index < blockCount; index++ {
		block := timeline.NewHonestBlock(index)
		if len(original) > 0 && len(timeline.Events)+len(timeline.Transitions) == 0 {
			block = original[index%len(original)]
		}
		if index > 0 {
			block.Index, block.At = index, timeline.Blocks[index-1].At+timeline.Network.Interval
		}
		timeline.Blocks = append(timeline.Blocks, block)
	}
	timeline.End = timeline.getTenantEnd()
	if index := slices.IndexFunc(timeline.Transitions, func(transition Transition) bool {
		return timeline.countBlocksUntil(transition.At)+transition.LeadHeights+maxAgreementBlockCount > blockCount
	}); index >= 0 && blockCount < len(original) {
		timeline.Transitions = timeline.Transitions[:index]
	}
	for _, transition := range timeline.Transitions {
		timeline.End = max(timeline.End, transition.At)
	}
	for _, block := range timeline.Blocks {
		timeline.End = max(timeline.End, block.At)
	}
	for _, event := range timeline.Events {
		timeline.End = max(timeline.End, event.At)
	}
	for _, read := range timeline.Reads {
		timeline.End = max(timeline.End, read.At)
	}
	return nil
}

// NewHonestBlock returns block number index of a steady load.
func (timeline *Timeline) NewHonestBlock(index int) Block {
	return Block{
		Index:    index,
		At:       Duration(index) * timeline.Network.Interval,
		Size:     int(timeline.Network.BlockSize),
		Behavior: BehaviorHonest,
		Label:    BehaviorHonest,
		Expect:   history.ExpectAvailable,
	}
}
