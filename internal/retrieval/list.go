package retrieval

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Listing merges the replies of servers to a request for the headers from some height on.
type Listing struct {
	// Entries are certified, ascending and have distinct heights.
	Entries []Entry
	// LowestHeight is that of the lowest header, certified or not, or math.MaxUint64.
	LowestHeight uint64
	// HasQuorum means that a storage quorum answered, so the requested heights below LowestHeight have no block.
	HasQuorum bool
	// PrunedHeight is the greatest height that over a third of the storage nodes have pruned. Blocks can outlive higher ones.
	PrunedHeight uint64
	// MaxPrunedHeight is the greatest pruned height of any reply. It is only a hint, because one server can forge it.
	MaxPrunedHeight uint64
}

// ListCertified returns some of the lowest certified entries from firstHeight on. It asks
// two servers only, so it is cheap, and a missing height proves nothing.
func (f *Fetcher) ListCertified(ctx context.Context, firstHeight uint64) (Listing, error) {
	return f.mergeLists(ctx, request{kind: KindListCertified, height: firstHeight}, 2, Entry{})
}

// ListRetained returns the lowest certified entries from firstHeight on. It asks every server before it omits a height.
func (f *Fetcher) ListRetained(ctx context.Context, firstHeight uint64) (Listing, error) {
	listing, _ := f.ListCertified(ctx, firstHeight)
	count := 0
	for count < len(listing.Entries) && listing.Entries[count].Header.Height == firstHeight+uint64(count) {
		count++
	}
	var err error
	if count == 0 {
		listing, err = f.mergeLists(ctx, request{kind: KindListCertified, height: firstHeight}, len(f.nodes), Entry{})
		count = min(len(listing.Entries), maxEntryCount-1) // An honest server's full list has at least that many.
	}
	listing.Entries = listing.Entries[:count]
	return listing, err
}

// mergeLists waits for serverCount replies, or shortly beyond a quorum. It fails only without any. A watch also ends
// with the first entry above its height. verified, which may be zero, is not verified again.
func (f *Fetcher) mergeLists(ctx context.Context, r request, serverCount int, verified Entry) (Listing, error) {
	listing := Listing{LowestHeight: math.MaxUint64}
	entries, replyCount, counts := map[uint64]Entry{}, 0, replyCounts{}
	var prunedHeights []uint64
	var highestHeight uint64
	err := f.runQuery(ctx, query{
		request: r, maxReplySize: maxEntryListSize, initialCount: serverCount, isSample: true,
		handleReply: func(node roster.NodeID, reply []byte) (bool, error) {
			list, err := decodeEntryList(reply)
			if err != nil {
				return false, err
			}
			added := slices.DeleteFunc(list.entries, func(entry Entry) bool {
				return entries[entry.Header.Height].IsCertified() || !entry.IsCertified() && entry.Header.Height >= listing.LowestHeight
			})
			errs := make([]error, len(added))
			parallel.RunTasks(len(added), func(index int) {
				if added[index].Header == verified.Header && verified.IsCertified() && verified.Header.Height >= r.height {
					added[index] = verified
				} else {
					errs[index] = verifyEntry(f.network, r, added[index])
				}
			})
			if err := cmp.Or(errs...); err != nil {
				return false, err
			}
			for _, entry := range added {
				height := entry.Header.Height
				if listing.LowestHeight = min(listing.LowestHeight, height); entry.IsCertified() {
					entries[height], highestHeight = entry, max(highestHeight, height)
				}
			}
			listing.MaxPrunedHeight = max(listing.MaxPrunedHeight, list.bounds.PrunedHeight)
			if counts[node.Role]++; node.Role == roster.RoleStorage {
				prunedHeights = append(prunedHeights, list.bounds.PrunedHeight)
			}
			replyCount++
			return replyCount == serverCount || r.kind == KindWatchCertified && highestHeight > r.height, nil
		},
		isSufficient: func() bool { return f.hasQuorum(counts) },
		gracePeriod:  latestGracePeriod,
	})
	if replyCount == 0 {
		return Listing{}, err
	}
	listing.Entries = slices.SortedFunc(maps.Values(entries), func(a, b Entry) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	listing.HasQuorum = err == nil && f.hasQuorum(counts)
	if slices.Sort(prunedHeights); len(prunedHeights) >= f.getRequiredPrunedCount() {
		listing.PrunedHeight = prunedHeights[len(prunedHeights)-f.getRequiredPrunedCount()]
	}
	return listing, nil
}

// getRequiredPrunedCount returns the number of storage nodes that must report a height as pruned.
func (f *Fetcher) getRequiredPrunedCount() int {
	return len(f.network.Storage) - f.network.Quorum() + 1
}
