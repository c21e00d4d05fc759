package storage

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

// repeatVotesInterval exceeds an ordinary catch-up, which fetches most certificates without any vote.
const repeatVotesInterval = 4 * time.Second

// repeatVotesUntilReady recreates lost certificates while the node waits for a start quorum. It returns false if ctx ends first.
func (v *voter) repeatVotesUntilReady(ctx context.Context) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-v.replica.Ready():
			return true
		case <-time.After(repeatVotesInterval):
		}
		v.deferredLock.Lock()
		entries := slices.SortedFunc(maps.Values(v.deferred), compareDeferredVotes)
		v.deferredLock.Unlock()
		for _, entry := range entries[max(0, len(entries)-voting.MaxHeaderCount):] {
			if ctx.Err() == nil && !v.replica.IsCaughtUp() && v.repeatVote(entry.header) {
				v.removeDeferredVote(entry.header.Hash())
			}
		}
	}
}

// repeatVote votes only for a header in the signing record. An earlier run claimed it after
// its own catch-up, so even on an old disk the vote equals a delayed message of that run.
func (v *voter) repeatVote(blockHeader header.Header) (hasVoted bool) {
	key := shardstore.NewKey(blockHeader)
	if !v.record.hasClaim(key) || !v.needsCertificate(key) || key.Height < v.findLowestHeight() || v.replica.IsAboveHeightLimit(key.Height) ||
		!v.admitHeader(blockHeader) || v.claimHeader(blockHeader, v.listHeight(key.Height), &catchUpState{}) != noAbstention {
		return false
	}
	roots, shards, err := loadShards(v.custodyShards, func(shardIndex int) (*square.RootList, []byte, error) {
		return v.shards.ReadShard(blockHeader, shardIndex)
	})
	if err != nil {
		return false
	}
	v.replica.RestoreHeader(blockHeader)
	return v.storeAndVote(blockHeader, func() error { return v.shards.PutShards(blockHeader, roots, shards) })
}
