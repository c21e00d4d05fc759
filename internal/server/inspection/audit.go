package inspection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// A node that did not sign one of the newest pendingHeightCount blocks may still be storing it.
	pendingHeightCount = 4
	// recheckDelay suffices to store such a block, and for every ledger to prune an expired one.
	recheckDelay = 2 * time.Second
	// A node restores lost files from its peers within a second, so challenges continue for longer than that.
	repeatDuration = 1500 * time.Millisecond
	repeatInterval = 20 * time.Millisecond
	// Nodes prune by their own clocks, so an audit omits the oldest 1/pruningMarginDivisor of the retained heights.
	pruningMarginDivisor = 10
	// maxCandidateCount bounds the replacement of heights that have no certified header.
	maxCandidateCount = 256
)

// AuditReport lists the storage nodes.
type AuditReport struct {
	// Heights are those of the audited blocks, in ascending order.
	Heights []uint64    `json:"heights"`
	Nodes   []NodeAudit `json:"nodes"`
}

// NodeAudit counts the shards of which a node proved a cell, and those of which it did not.
type NodeAudit struct {
	Member
	HasPassed        bool `json:"passed"`
	ProvenShardCount int  `json:"proven_shards"`
	FailedShardCount int  `json:"failed_shards"`
	// Error is the first failure.
	Error string `json:"error,omitempty"`
}

// AuditStorage asks each storage node that is not lost for a random cell of each of its custody shards, of the newest block and
// of random others, up to blockCount in all. It always returns a report, and an error too if a node failed.
func (i *Inspector) AuditStorage(ctx context.Context, blockCount int) (AuditReport, error) {
	servers := i.queryMembers(ctx, roster.RoleStorage, roster.RoleRelay)
	head, prunedHeight := getMedianHeights(servers)
	entries := i.selectEntries(ctx, head, head-prunedHeight, blockCount)
	report := AuditReport{Heights: []uint64{}}
	for _, entry := range entries {
		report.Heights = append(report.Heights, entry.Header.Height)
	}
	storage := slices.DeleteFunc(servers[:len(i.network.Storage)], func(status MemberStatus) bool {
		return i.chain != nil && i.chain.IsLost(i.network.Storage[status.id.Index].IdentityKey)
	})
	checksByNode := mapConcurrently(storage, len(storage), func(status MemberStatus) []shardCheck {
		checks := i.runChecks(ctx, i.createChecks(status, head, entries), shardCheck.hasNoError)
		i.repeatRandomChecks(ctx, checks)
		return checks
	})
	var failedNames []string
	for index, checks := range i.recheckMissingShards(ctx, checksByNode) {
		node := summarizeChecks(storage[index], checks)
		if report.Nodes = append(report.Nodes, node); !node.HasPassed {
			failedNames = append(failedNames, node.Name)
		}
	}
	switch {
	case len(failedNames) > 0:
		return report, fmt.Errorf("%d of %d storage nodes failed the audit: %s", len(failedNames), len(storage), strings.Join(failedNames, ", "))
	case len(entries) == 0 && head > prunedHeight:
		return report, fmt.Errorf("no server returned a certified header, although their head is %d", head)
	}
	return report, nil
}

// selectEntries returns the entries of head and of random other retained heights, in ascending order.
func (i *Inspector) selectEntries(ctx context.Context, head, retainedCount uint64, blockCount int) (entries []retrieval.Entry) {
	heights := selectHeights(head, retainedCount, max(blockCount, maxCandidateCount))
	slices.Reverse(heights)
	others := heights[min(1, len(heights)):]
	rand.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	for len(heights) > 0 && len(entries) < blockCount {
		start, count := time.Now(), min(blockCount-len(entries), len(heights))
		entries, heights = append(entries, i.findEntries(ctx, heights[:count])...), heights[count:]
		// Slow lookups mean that servers do not answer, and further ones would use up the time for the challenges.
		if time.Since(start) > recheckDelay {
			break
		}
	}
	slices.SortFunc(entries, func(left, right retrieval.Entry) int { return cmp.Compare(left.Header.Height, right.Header.Height) })
	return entries
}

// selectHeights returns head and random other retained heights, in ascending order.
func selectHeights(head, retainedCount uint64, blockCount int) []uint64 {
	candidateCount := retainedCount - retainedCount/pruningMarginDivisor
	if candidateCount == 0 {
		return nil
	}
	heights := map[uint64]bool{head: true}
	for len(heights) < blockCount && uint64(len(heights)) < candidateCount {
		heights[head-rand.Uint64N(candidateCount)] = true
	}
	return slices.Sorted(maps.Keys(heights))
}

// shardCheck is a challenge to a node, and its outcome.
type shardCheck struct {
	challenge
	node         roster.NodeID
	mayBePending bool
	err          error
}

func (c shardCheck) hasNoError() bool { return c.err == nil }

func (c shardCheck) isMissing() bool { return errors.Is(c.err, shardstore.ErrNotFound) }

// createChecks returns failed checks for an unreachable node.
func (i *Inspector) createChecks(status MemberStatus, head uint64, entries []retrieval.Entry) (checks []shardCheck) {
	check := shardCheck{node: status.id}
	if !status.IsReachable {
		check.err = transport.ErrNotConnected
	}
	for _, entry := range entries {
		check.mayBePending = head-entry.Header.Height < pendingHeightCount && !entry.Certificate.HasSigner(status.id.Index)
		for _, shardIndex := range custody.GetStorageShards(len(i.network.Storage), status.id.Index) {
			check.challenge = challenge{entry.Header, shardIndex, rand.IntN(entry.Header.Commitment.Geometry().CellsPerShard())}
			checks = append(checks, check)
		}
	}
	return checks
}

// runChecks returns one node's checks with new outcomes for the selected ones. After
// one request without a response, the remaining ones fail with its error.
func (i *Inspector) runChecks(ctx context.Context, checks []shardCheck, isSelected func(shardCheck) bool) []shardCheck {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return mapConcurrently(checks, maxRequestCount, func(check shardCheck) shardCheck {
		if !isSelected(check) {
			return check
		}
		reply, err := i.fetcher.Request(ctx, check.node, kindProveCell, check.encode(), check.header.Commitment.Geometry().ProvenCellSize())
		if err == nil {
			err = check.verifyReply(reply)
		} else if !errors.As(err, new(*transport.RemoteError)) {
			cancel(err)
			err = context.Cause(ctx)
		}
		check.err = err
		return check
	})
}

// repeatRandomChecks updates checks, so that a node fails if it holds its shards only part of the time.
func (i *Inspector) repeatRandomChecks(ctx context.Context, checks []shardCheck) {
	for start := time.Now(); slices.ContainsFunc(checks, shardCheck.hasNoError) && time.Since(start) < repeatDuration && timing.Sleep(ctx, repeatInterval); {
		if check := &checks[rand.IntN(len(checks))]; check.hasNoError() {
			check.mayBePending = false
			*check = i.runChecks(ctx, []shardCheck{*check}, shardCheck.hasNoError)[0]
		}
	}
}

// recheckMissingShards removes the missing shards of blocks that have just expired, and repeats those that may
// be pending. Other failures are final, because a retry would pass a node that repairs what it keeps losing.
func (i *Inspector) recheckMissingShards(ctx context.Context, checksByNode [][]shardCheck) [][]shardCheck {
	if !slices.ContainsFunc(slices.Concat(checksByNode...), shardCheck.isMissing) || !timing.Sleep(ctx, recheckDelay) {
		return checksByNode
	}
	reports := i.queryPruning(ctx)
	isExpired := func(check shardCheck) bool {
		return check.isMissing() && reports.mayHavePruned(check.node.Index, check.header.Height)
	}
	return mapConcurrently(checksByNode, len(checksByNode), func(checks []shardCheck) []shardCheck {
		checks = slices.DeleteFunc(checks, isExpired)
		return i.runChecks(ctx, checks, func(check shardCheck) bool { return check.isMissing() && check.mayBePending })
	})
}

func summarizeChecks(status MemberStatus, checks []shardCheck) NodeAudit {
	result := NodeAudit{Member: status.Member}
	for _, check := range slices.Backward(checks) {
		if check.err != nil {
			result.FailedShardCount++
			result.Error = fmt.Sprintf("height %d, shard %d: %s", check.header.Height, check.shardIndex, describeError(check.err))
		}
	}
	if !status.IsReachable {
		result.Error = "unreachable: " + status.Error
	}
	result.HasPassed, result.ProvenShardCount = result.Error == "", len(checks)-result.FailedShardCount
	return result
}
