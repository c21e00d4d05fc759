package retrieval

import (
	"context"
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// FindLastPrunedHeight returns the end of the run of pruned heights that includes prunedHeight. A block can outlive higher
// ones, so the run ends below the lowest header that any server has. Without a quorum it ends at prunedHeight.
func (f *Fetcher) FindLastPrunedHeight(ctx context.Context, prunedHeight uint64) uint64 {
	r := request{kind: KindListCertified, height: prunedHeight + 1}
	lowestHeight, counts := uint64(math.MaxUint64), replyCounts{}
	var reportedHeights []uint64
	err := f.runQuery(ctx, query{
		request: r, maxReplySize: maxEntryListSize, initialCount: len(f.nodes),
		handleReply: func(node roster.NodeID, reply []byte) (bool, error) {
			list, err := decodeEntryList(reply)
			if err != nil {
				return false, err
			}
			for _, entry := range list.entries {
				if entry.Header.Height >= lowestHeight {
					continue
				}
				if err := verifyEntry(f.network, r, entry); err != nil {
					return false, err
				}
				lowestHeight = entry.Header.Height
			}
			if counts[node.Role]++; node.Role == roster.RoleStorage {
				reportedHeights = append(reportedHeights, list.bounds.PrunedHeight)
			}
			return lowestHeight == r.height, nil
		},
		isSufficient: func() bool { return f.hasQuorum(counts) },
		gracePeriod:  latestGracePeriod,
	})
	if err != nil || len(reportedHeights) < f.getRequiredPrunedCount() {
		return prunedHeight
	}
	slices.Sort(reportedHeights)
	return max(prunedHeight, min(lowestHeight-1, reportedHeights[len(reportedHeights)-f.getRequiredPrunedCount()]))
}

// getRequiredPrunedCount returns the number of storage nodes that must report a height as pruned.
func (f *Fetcher) getRequiredPrunedCount() int {
	return len(f.network.Storage) - f.network.Quorum() + 1
}
