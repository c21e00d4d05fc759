package storage

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

// fetchTimeout bounds one download of a block or of its custody shards.
const fetchTimeout = 20 * time.Second

// deferredVote is a block that this node verified but has not voted for in this
// run: it was catching up, its disk failed, or it restarted.
type deferredVote struct {
	header header.Header
	// fetchBackoff is used only by the goroutine of voter.run.
	fetchBackoff backoff
}

func compareDeferredVotes(left, right *deferredVote) int {
	return cmp.Compare(left.header.Height, right.header.Height)
}

func (v *voter) deferVote(blockHeader header.Header) {
	v.deferredLock.Lock()
	defer v.deferredLock.Unlock()
	if hash := blockHeader.Hash(); v.deferred[hash] == nil {
		v.deferred[hash] = &deferredVote{header: blockHeader}
	}
	if len(v.deferred) > slotCount {
		delete(v.deferred, slices.MinFunc(slices.Collect(maps.Values(v.deferred)), compareDeferredVotes).header.Hash())
		v.runtime.CountDrop("deferred_vote_evicted")
	}
}

func (v *voter) removeDeferredVote(hash header.Hash) {
	v.deferredLock.Lock()
	defer v.deferredLock.Unlock()
	delete(v.deferred, hash)
}

// countPendingWork counts the deferred votes, and catch-up until its margin has passed.
func (v *voter) countPendingWork() int {
	v.deferredLock.Lock()
	defer v.deferredLock.Unlock()
	if v.catchUp.Load().priorHeaders == nil {
		return len(v.deferred) + 1
	}
	return len(v.deferred)
}

// restoreVotes defers a vote for each block that an earlier run signed or
// verified and whose certificate is not in the ledger. The ledger is written
// behind, so after a power loss everywhere a certified header may survive only
// in its signers' shard files, and their new votes recreate the certificate.
// After an I/O error it restores the other votes, and must be called again.
func (v *voter) restoreVotes() (readErrors error) {
	headers := v.replica.Ledger()
	claims := v.record.listClaims()
	slices.SortFunc(claims, func(left, right shardstore.Key) int { return cmp.Compare(right.Height, left.Height) })
	for index, key := range claims {
		if !v.needsCertificate(key) {
			continue
		}
		if record, found := headers.Get(key.Hash); found {
			v.deferVote(record.Header)
			continue
		}
		blockHeader, err := v.shards.ReadHeader(key)
		if err != nil {
			if !shardstore.IsAbsent(err) {
				readErrors = errors.Join(readErrors, err)
			}
			continue
		}
		v.deferVote(blockHeader)
		if index < header.HeightWindow {
			v.replica.RestoreHeader(blockHeader)
		}
	}
	for hash := range v.listUndecidedHeaders(v.findLowestHeight()) {
		if record, _ := headers.Get(hash); record.Verified {
			v.deferVote(record.Header)
		}
	}
	return readErrors
}

// newRestoreTask restores the votes before the node answers any peer, and
// returns a task that repeats this while it fails.
func (v *voter) newRestoreTask() func(context.Context) error {
	err := v.restoreVotes()
	return func(ctx context.Context) error {
		for retries := new(backoff); err != nil; err = v.restoreVotes() {
			v.runtime.Logger.Error("cannot read a signed block that needs a certificate", "error", err)
			retries.recordFailure()
			if !timing.Sleep(ctx, time.Until(retries.dueTime)) {
				break
			}
		}
		return nil
	}
}

// retryDeferredVotes goes up from the lowest height, because the ledger admits
// headers only a bounded distance above the certified head. Downloads come last.
func (v *voter) retryDeferredVotes(ctx context.Context) {
	v.deferredLock.Lock()
	entries := slices.SortedFunc(maps.Values(v.deferred), compareDeferredVotes)
	v.deferredLock.Unlock()

	// The headers of superseded terms wait until they are pruned, and must not keep the others out.
	entries = slices.DeleteFunc(entries, func(entry *deferredVote) bool {
		return v.mustWait(entry.header) && v.needsCertificate(shardstore.NewKey(entry.header))
	})
	var downloads []*deferredVote
	for _, entry := range entries[:min(len(entries), voting.MaxHeaderCount)] {
		switch key := shardstore.NewKey(entry.header); {
		case !v.needsCertificate(key):
			v.removeDeferredVote(key.Hash)
		case ctx.Err() != nil || !v.health.isDiskHealthy() || !v.replica.IsCaughtUp():
			return
		case entry.fetchBackoff.isDue(time.Now()) && v.admitHeader(entry.header) && !v.commitLocalBlock(entry.header):
			downloads = append(downloads, entry)
		}
	}
	for _, entry := range downloads {
		fetchContext, cancel := context.WithTimeout(ctx, fetchTimeout)
		if err := v.replica.FetchBlock(fetchContext, entry.header); err != nil { // success calls commitBlock
			entry.fetchBackoff.recordFailure()
		}
		cancel()
	}
}

// commitLocalBlock reports whether the block or its custody shards were found
// locally. Shards on disk are verified and written again, because the earlier
// run may have been killed before its fsync.
func (v *voter) commitLocalBlock(blockHeader header.Header) bool {
	if v.replica.UseSquare(blockHeader.Hash(), func(extended *square.Square) {
		v.handleBlock(ledger.Record{Header: blockHeader}, extended)
	}) {
		return true
	}
	roots, shards, err := loadShards(v.custodyShards, func(shardIndex int) (*square.RootList, []byte, error) {
		return v.shards.ReadShard(blockHeader, shardIndex)
	})
	if err == nil {
		v.replica.RestoreHeader(blockHeader) // The ledger keeps an undecided header only if it is marked as verified.
		v.commitBlock(blockHeader, func() error { return v.shards.PutShards(blockHeader, roots, shards) })
	}
	return err == nil
}

// loadShards calls loadShard for each index and stops at the first error.
func loadShards(shardIndices []int, loadShard func(int) (*square.RootList, []byte, error)) (roots *square.RootList, shards map[int][]byte, err error) {
	shards = make(map[int][]byte, len(shardIndices))
	for _, shardIndex := range shardIndices {
		if roots, shards[shardIndex], err = loadShard(shardIndex); err != nil {
			return nil, nil, err
		}
	}
	return roots, shards, nil
}
