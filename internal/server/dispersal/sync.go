package dispersal

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/download"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// tipInterval separates the comparisons with one storage node and one relay.
	tipInterval = time.Second
	// pageInterval separates the pages of the continuous comparison of history.
	pageInterval = 4 * time.Second
	// syncRetryInterval follows a failed request that catch-up depends on.
	syncRetryInterval = 250 * time.Millisecond
	syncTimeout       = 3 * time.Second
	// syncHedgeDelay is how long one peer may delay asking the next.
	syncHedgeDelay = 300 * time.Millisecond
	// pagePeersPerRole storage nodes, and as many relays, are asked for a page
	// one after another.
	pagePeersPerRole = 3

	// downloadedHeightCount is the number of newest certified heights whose
	// blocks are downloaded when anti-entropy finds them.
	downloadedHeightCount = 2

	transferableFlags = ledger.FlagHeader | ledger.FlagShardRoots | ledger.FlagCertified | ledger.FlagJointCertified |
		ledger.FlagRejectionCertified
)

// pageMode selects how syncPage asks peers.
type pageMode uint8

const (
	pageFromSample pageMode = iota
	// pagePeriodic is pageFromSample with requests that may be deferred.
	pagePeriodic
	// pageFromAll asks all remaining peers before it takes a height as skipped,
	// because a single one may have a disk that is not old.
	pageFromAll
)

// syncState is shared by the goroutines of catch-up and anti-entropy.
type syncState struct {
	initialHead uint64 // the head on disk at start
	ready       chan struct{}
	catchUp     atomic.Pointer[catchUp] // the latest one
	runID       uint64                  // random
	linkUp      chan struct{}
	mergeSlot   chan struct{} // held while records are fetched, to avoid duplicates
	reports     tipReports
}

func newSyncState(initialHead uint64) *syncState {
	return &syncState{
		initialHead: initialHead, ready: make(chan struct{}), linkUp: make(chan struct{}, 1), mergeSlot: make(chan struct{}, 1),
		runID:   rand.Uint64(),
		reports: tipReports{prunedSets: map[roster.NodeID]prunedSet{}, otherRoleHeads: map[roster.NodeID]uint64{}},
	}
}

// getSyncFloor returns the highest height that anti-entropy skips. A fetched
// record starts a new retention window, so without the peers' pruned height
// nodes with empty disks would pass expired records on indefinitely.
func (r *Replica) getSyncFloor() uint64 {
	return max(r.ledger.GetAdmissionFloor(), r.GetPeerPrunedHeight())
}

// runSync catches up, closes Ready, and then compares history with peers forever.
func (r *Replica) runSync() {
	syncedHead := r.runCatchUp(r.syncState.initialHead)
	if r.ctx.Err() != nil {
		return
	}
	r.adoptPrunedHeight()
	close(r.syncState.ready)
	SaveRosterDigest(r.runtime)
	var cursor uint64
	for pageTime := time.Now(); timing.WaitForTick(r.ctx, tipInterval); {
		if _, isIntact := r.ledger.GetGeneration(); isIntact && !r.IsCaughtUp() {
			syncedHead = r.runCatchUp(0)
		}
		if head := r.ledger.Head(); head > syncedHead+tipHeightCount/2 {
			syncedHead = r.fillGaps(r.ctx, syncedHead, pageFromSample)
		} else {
			syncedHead = head
		}
		r.adoptPrunedHeight()
		if time.Since(pageTime) >= pageInterval {
			if cursor <= r.getSyncFloor() {
				cursor = syncedHead - min(syncedHead, tipHeightCount)
			}
			pageTime, cursor = time.Now(), r.syncPage(r.ctx, r.getPage(cursor), pagePeriodic)
			r.syncExceptions(r.ctx, pagePeriodic)
		}
	}
}

// fillGaps fetches, newest first, each page that has a height without a record
// or that may have changed since the head was syncedHead. It returns the head
// at which it began.
func (r *Replica) fillGaps(ctx context.Context, syncedHead uint64, mode pageMode) uint64 {
	head := r.ledger.Head()
	for cursor := head; cursor > r.getSyncFloor() && ctx.Err() == nil; {
		if page := r.getPage(cursor); cursor+header.HeightWindow < syncedHead && r.hasEveryHeight(page) {
			cursor = page.First - 1
		} else {
			cursor = r.syncPage(ctx, page, mode)
		}
	}
	r.syncExceptions(ctx, mode)
	return head
}

// syncExceptions fetches, newest first, the certified records that peers retain below their pruned height.
func (r *Replica) syncExceptions(ctx context.Context, mode pageMode) {
	exceptions, cursor := r.getPeerConsensus().majority.exceptions, header.MaxHeight
	for _, height := range slices.Backward(exceptions) {
		page := dispersalproto.HeightRange{First: max(exceptions[0], height-min(height, pageHeightCount-1)), Last: height}
		for height <= cursor && height > r.ledger.GetAdmissionFloor() && !r.ledger.HasCertifiedBlock(height) && ctx.Err() == nil {
			cursor = r.syncPage(ctx, page, mode)
		}
	}
}

func (r *Replica) getPage(lastHeight uint64) dispersalproto.HeightRange {
	return dispersalproto.HeightRange{First: max(r.getSyncFloor(), lastHeight-min(lastHeight, pageHeightCount)) + 1, Last: lastHeight}
}

func (r *Replica) hasEveryHeight(page dispersalproto.HeightRange) bool {
	summaries := r.ledger.ListSummaries(page.First, page.Last, dispersalproto.MaxInventoryCount)
	heights := slices.CompactFunc(summaries, func(left, right ledger.Summary) bool { return left.Height == right.Height })
	return page.First+uint64(len(heights)) > page.Last
}

// syncPage merges page from one peer after another,
// until two have answered and no height is missing. It returns the highest
// height below the page at which one of them has a record, or 0. If nobody
// answers, it returns page.Last after a delay.
func (r *Replica) syncPage(ctx context.Context, page dispersalproto.HeightRange, mode pageMode) uint64 {
	isPeriodic := mode == pagePeriodic
	if page.First > page.Last {
		return 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	previousHeight, answerCount, finished := r.ledger.FindHeightBelow(page.First), 0, make(chan struct{}, 1)
	asked := roster.NodeSet{}
	askPeer := func(peer roster.NodeID) {
		asked[peer] = true
		requests.Go(func() {
			defer timing.SendSignal(finished)
			inventory, isMerged := r.syncWithPeer(ctx, peer, page, isPeriodic)
			if !isMerged {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			previousHeight = max(previousHeight, min(inventory.PreviousHeight, page.First-1))
			if answerCount++; answerCount >= 2 && r.hasEveryHeight(page) {
				cancel()
			}
		})
	}
	for _, peer := range r.peers.SampleAlternating(pagePeersPerRole) {
		askPeer(peer)
		if !timing.WaitForSignalOrTimeout(ctx, finished, syncHedgeDelay+r.getInventoryDelay(peer, isPeriodic)) {
			break
		}
	}
	requests.Wait()
	if mode == pageFromAll && !r.hasEveryHeight(page) {
		for _, peer := range slices.DeleteFunc(r.peers.ListConnected(), asked.Has) {
			askPeer(peer)
		}
		requests.Wait()
	}
	if answerCount == 0 {
		timing.Sleep(ctx, syncRetryInterval)
		return page.Last
	}
	return previousHeight
}

// syncWithPeer fetches the facts in heights that peer has and this node lacks.
func (r *Replica) syncWithPeer(ctx context.Context, peer roster.NodeID, heights dispersalproto.HeightRange, isPeriodic bool) (_ dispersalproto.Inventory, isMerged bool) {
	reply, err := r.requestInventory(ctx, peer, heights, isPeriodic)
	if err != nil {
		return dispersalproto.Inventory{}, false
	}
	inventory, err := dispersalproto.DecodeInventory(reply)
	if err != nil {
		r.runtime.CountDrop("invalid_reply")
		return dispersalproto.Inventory{}, false
	}
	r.admission.setPeerHead(peer, inventory.Head)
	if heights == (dispersalproto.HeightRange{}) {
		r.recordTip(peer, inventory)
		// syncExceptions fetches these if other peers agree. One peer's may have expired everywhere else.
		inventory.Summaries = slices.DeleteFunc(inventory.Summaries, func(s ledger.Summary) bool { return s.Height+tipHeightCount < inventory.Head })
	}
	for batch := range slices.Chunk(inventory.Summaries, dispersalproto.MaxRecordsPerRequest) {
		if !r.fetchRecords(ctx, peer, batch) {
			return dispersalproto.Inventory{}, false
		}
	}
	for _, summary := range slices.Backward(inventory.Summaries) {
		r.reconcileSummary(peer, summary, max(inventory.Head, r.ledger.Head()))
	}
	return inventory, true
}

func (r *Replica) listIncompleteRecords(summaries []ledger.Summary) (hashes []header.Hash) {
	floor := r.ledger.GetAdmissionFloor()
	for _, summary := range summaries {
		_, missing := r.admission.findMissingFacts(summary.Hash, summary.Flags&transferableFlags)
		if missing != 0 && summary.Height > floor && !r.IsPrunedByPeers(summary.Height) &&
			(missing.Has(ledger.FlagCertified) || !r.ledger.IsPruned(summary.Height, summary.Hash)) {
			hashes = append(hashes, summary.Hash)
		}
	}
	return hashes
}

// fetchRecords reports whether peer supplied valid records for the summaries.
func (r *Replica) fetchRecords(ctx context.Context, peer roster.NodeID, summaries []ledger.Summary) bool {
	if len(r.listIncompleteRecords(summaries)) == 0 {
		return true
	}
	select {
	case r.syncState.mergeSlot <- struct{}{}:
		defer func() { <-r.syncState.mergeSlot }()
	case <-time.After(syncHedgeDelay):
	}
	hashes := r.listIncompleteRecords(summaries)
	if len(hashes) == 0 {
		return true
	}
	reply, err := r.peers.SendRequest(ctx, syncTimeout, peer, dispersalproto.KindGetRecords, dispersalproto.EncodeHashList(hashes), dispersalproto.MaxRecordListSize)
	if err != nil {
		return false
	}
	records, err := dispersalproto.DecodeRecordList(reply)
	if err != nil {
		r.runtime.CountDrop("invalid_reply")
		return false
	}
	for _, record := range records {
		if _, _, err := r.storeCandidate(candidate{record: record, origin: originSync}); ignoreRefusal(err) != nil {
			return false
		}
	}
	return len(records) > 0
}

// reconcileSummary fetches a missing fraud proof, and downloads a block that is
// among the newest or still needs a certificate.
func (r *Replica) reconcileSummary(peer roster.NodeID, summary ledger.Summary, head uint64) {
	record, found := r.ledger.Get(summary.Hash)
	if summary.Flags.Has(ledger.FlagRejected) && !r.ledger.IsPruned(summary.Height, summary.Hash) {
		r.fraudPulls.HandleNotice(peer, summary.Hash)
		return
	}
	if !found || record.Verified {
		return
	}
	d, isMissed := r.downloads.Get(summary.Hash), false
	isNewest := record.Certificate != nil && record.Header.Height+downloadedHeightCount > head
	if d == nil && (isNewest || record.Certificate == nil && r.downloads.Count() < download.MaxCount/2) {
		d, isMissed = r.downloads.Start(record), true
	}
	if d != nil && summary.Flags.Has(ledger.FlagVerified) {
		if d.AddHolder(peer); isMissed {
			d.MarkMissed()
		}
	}
}
