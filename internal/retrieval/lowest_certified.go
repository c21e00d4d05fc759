package retrieval

import (
	"context"
	"math"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// FindLowestCertifiedHeight asks every server for its lowest certified header from firstHeight on. It returns
// math.MaxUint64 if none has one, and ErrUnavailable unless a quorum answers.
func (f *Fetcher) FindLowestCertifiedHeight(ctx context.Context, firstHeight uint64) (uint64, error) {
	r := request{kind: KindListCertified, height: firstHeight}
	lowestHeight, counts := uint64(math.MaxUint64), replyCounts{}
	err := f.runQuery(ctx, query{
		request: r, maxReplySize: maxEntryListSize, initialCount: len(f.nodes),
		handleReply: func(node roster.NodeID, reply []byte) (bool, error) {
			list, err := decodeEntryList(reply)
			if err != nil {
				return false, err
			}
			for _, entry := range list.entries {
				if !entry.IsCertified() || entry.Header.Height >= lowestHeight {
					continue
				}
				if err := verifyEntry(f.network, r, entry); err != nil {
					return false, err
				}
				lowestHeight = entry.Header.Height
			}
			counts[node.Role]++
			return lowestHeight == firstHeight, nil
		},
		isSufficient: func() bool { return f.hasQuorum(counts) },
		gracePeriod:  latestGracePeriod,
	})
	return lowestHeight, err
}
