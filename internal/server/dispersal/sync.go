package dispersal

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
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
	// catchUpLogInterval separates the log lines that name the members which catch-up waits for.
	catchUpLogInterval = 10 * time.Second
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

// syncState is shared by the goroutines of catch-up and anti-entropy.
type syncState struct {
	initialHead uint64 // the head on disk at start
	ready       chan struct{}
	generation  atomic.Uint64 // of the ledger, when the last complete catch-up began
	linkUp      chan struct{}
	mergeSlot   chan struct{} // held while records are fetched, to avoid duplicates

	mutex         sync.Mutex
	prunedHeights map[roster.NodeID]uint64 // last reported by each peer of this node's role
}

func newSyncState(initialHead uint64) *syncState {
	return &syncState{
		initialHead: initialHead, ready: make(chan struct{}), linkUp: make(chan struct{}, 1), mergeSlot: make(chan struct{}, 1),
		prunedHeights: make(map[roster.NodeID]uint64),
	}
}

func (r *Replica) recordPeerHeights(peer roster.NodeID, inventory Inventory) {
	r.admission.setPeerHead(peer, inventory.Head)
	if peer.Role == r.runtime.Self.Role {
		r.syncState.mutex.Lock()
		defer r.syncState.mutex.Unlock()
		r.syncState.prunedHeights[peer] = inventory.PrunedHeight
	}
}

// GetPeerPrunedHeight returns the median of the pruned heights that peers of
// this node's role have reported, and at most the local head. The reports are
// unverified: use the result to skip work, never to delete data.
func (r *Replica) GetPeerPrunedHeight() uint64 {
	r.syncState.mutex.Lock()
	heights := slices.Sorted(maps.Values(r.syncState.prunedHeights))
	r.syncState.mutex.Unlock()
	if len(heights) == 0 {
		return 0
	}
	return min(heights[(len(heights)-1)/2], r.ledger.Head())
}

// getSyncFloor returns the highest height that anti-entropy skips. A fetched
// record starts a new retention window, so without the peers' pruned height
// nodes with empty disks would pass expired records on indefinitely.
func (r *Replica) getSyncFloor() uint64 { return max(r.ledger.PrunedHeight(), r.GetPeerPrunedHeight()) }

// runSync catches up, closes Ready, and then compares history with peers forever.
func (r *Replica) runSync() {
	syncedHead := r.catchUp(r.syncState.initialHead)
	if r.ctx.Err() != nil {
		return
	}
	close(r.syncState.ready)
	r.saveRosterDigest()
	var cursor uint64
	for pageTime := time.Now(); timing.WaitForTick(r.ctx, tipInterval); {
		if _, isIntact := r.ledger.GetGeneration(); isIntact && !r.IsCaughtUp() {
			syncedHead = r.catchUp(0)
		}
		if head := r.ledger.Head(); head > syncedHead+tipHeightCount/2 {
			syncedHead = r.fillGaps(syncedHead)
		} else {
			syncedHead = head
		}
		if time.Since(pageTime) >= pageInterval {
			if cursor <= r.getSyncFloor() {
				cursor = syncedHead - min(syncedHead, tipHeightCount)
			}
			pageTime, cursor = time.Now(), r.syncPage(cursor, true)
		}
	}
}

// catchUp fetches what the peers have learned since the head was syncedHead,
// and returns the new synced head.
func (r *Replica) catchUp(syncedHead uint64) uint64 {
	generation, _ := r.ledger.GetGeneration()
	if r.collectTips() {
		syncedHead = r.fillGaps(syncedHead)
	}
	if r.ctx.Err() == nil {
		r.syncState.generation.Store(generation)
	}
	return syncedHead
}

// IsCaughtUp reports whether Ready is closed and the ledger has lost no record
// since it caught up. Only then does a lookup that found nothing, made before
// this call, show that the record does not exist.
func (r *Replica) IsCaughtUp() bool {
	generation, isIntact := r.ledger.GetGeneration()
	return isClosed(r.syncState.ready) && isIntact && generation == r.syncState.generation.Load()
}

// collectTips merges the tip of each peer as it connects, until enough have
// answered. It returns false if the Replica closes first.
func (r *Replica) collectTips() bool {
	var answered sync.Map
	hasAnswered := func(node roster.NodeID) bool {
		_, found := answered.Load(node)
		return found || node == r.runtime.Self
	}
	start := time.Now()
	isEnough := func() bool { return r.hasEnoughTips(hasAnswered, time.Since(start)) }
	asked, logLimit := roster.NodeSet{}, rate.Sometimes{Interval: catchUpLogInterval}
	for !isEnough() {
		for _, peer := range slices.DeleteFunc(r.peers.listConnected(), asked.Has) {
			asked[peer] = true
			r.startTask(func() {
				if r.collectTip(peer, isEnough) {
					answered.Store(peer, true)
					timing.SendSignal(r.syncState.linkUp)
				}
			})
		}
		if time.Since(start) > syncTimeout {
			logLimit.Do(func() {
				r.runtime.Logger.Info("not caught up", "error", r.runtime.Network.CheckWitnessQuorum(hasAnswered))
			})
		}
		if !waitForSignal(r.ctx, r.syncState.linkUp, tipInterval) {
			return false
		}
	}
	return true
}

func (r *Replica) collectTip(peer roster.NodeID, isEnough func() bool) (isCollected bool) {
	for !isEnough() {
		// A tip whose head exceeds this node's height limit does not count yet.
		tip, isMerged := r.syncWithPeer(r.ctx, peer, HeightRange{}, false)
		if isMerged && tip.Head <= max(r.ledger.Head(), tip.PrunedHeight) {
			return true
		}
		if !timing.Sleep(r.ctx, syncRetryInterval) {
			break
		}
	}
	return false
}

// hasEnoughTips reports whether the servers that answered within elapsed, including this one, end catch-up.
//
// A storage node needs a witness quorum, which knows every header with a receipt. It gives the relays
// syncTimeout even if the storage nodes suffice, because they know the headers if every storage disk is old.
// A relay's vote excludes no other header, so it needs only one of the two roles, and storage nodes
// cannot keep it from starting.
func (r *Replica) hasEnoughTips(hasAnswered func(roster.NodeID) bool, elapsed time.Duration) bool {
	network := r.runtime.Network
	relayCount := network.CountNodes(roster.RoleRelay, hasAnswered)
	if r.runtime.Self.Role == roster.RoleRelay {
		return network.CountNodes(roster.RoleStorage, hasAnswered) > network.StorageFaultCount() || relayCount-1 > len(network.Relays)/2
	}
	return network.HasWitnessQuorum(hasAnswered) && (relayCount > len(network.Relays)/2 || elapsed >= syncTimeout)
}

// fillGaps fetches, newest first, each page that has a height without a record
// or that may have changed since the head was syncedHead. It returns the head
// at which it began.
func (r *Replica) fillGaps(syncedHead uint64) uint64 {
	head := r.ledger.Head()
	for cursor := head; cursor > r.getSyncFloor() && r.ctx.Err() == nil; {
		if page := r.getPage(cursor); cursor+header.HeightWindow < syncedHead && r.hasEveryHeight(page) {
			cursor = page.First - 1
		} else {
			cursor = r.syncPage(cursor, false)
		}
	}
	return head
}

func (r *Replica) getPage(lastHeight uint64) HeightRange {
	return HeightRange{First: max(r.getSyncFloor(), lastHeight-min(lastHeight, pageHeightCount)) + 1, Last: lastHeight}
}

func (r *Replica) hasEveryHeight(page HeightRange) bool {
	summaries := r.ledger.ListSummaries(page.First, page.Last, maxInventoryCount)
	heights := slices.CompactFunc(summaries, func(left, right ledger.Summary) bool { return left.Height == right.Height })
	return page.First+uint64(len(heights)) > page.Last
}

// syncPage merges the page that ends at lastHeight from one peer after another,
// until two have answered and no height is missing. It returns the highest
// height below the page at which one of them has a record, or 0. If nobody
// answers, it returns lastHeight after a delay.
//
// A storage node that is catching up asks all remaining peers before it takes a
// height as skipped, because a single one may have a disk that is not old.
func (r *Replica) syncPage(lastHeight uint64, isPeriodic bool) uint64 {
	page := r.getPage(lastHeight)
	if page.First > page.Last {
		return 0
	}
	ctx, cancel := context.WithCancel(r.ctx)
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
	for _, peer := range r.peers.sampleAlternating(pagePeersPerRole) {
		askPeer(peer)
		if !waitForSignal(ctx, finished, syncHedgeDelay+r.getInventoryDelay(peer, isPeriodic)) {
			break
		}
	}
	requests.Wait()
	if r.runtime.Self.Role == roster.RoleStorage && !r.IsCaughtUp() && !r.hasEveryHeight(page) {
		for _, peer := range slices.DeleteFunc(r.peers.listConnected(), asked.Has) {
			askPeer(peer)
		}
		requests.Wait()
	}
	if answerCount == 0 {
		timing.Sleep(r.ctx, syncRetryInterval)
		return lastHeight
	}
	return previousHeight
}

// syncWithPeer fetches the facts in heights that peer has and this node lacks.
func (r *Replica) syncWithPeer(ctx context.Context, peer roster.NodeID, heights HeightRange, isPeriodic bool) (_ Inventory, isMerged bool) {
	reply, err := r.requestInventory(ctx, peer, heights, isPeriodic)
	if err != nil {
		return Inventory{}, false
	}
	inventory, err := decodeInventory(reply)
	if err != nil {
		r.runtime.CountDrop("invalid_reply")
		return Inventory{}, false
	}
	r.recordPeerHeights(peer, inventory)
	for batch := range slices.Chunk(inventory.Summaries, maxRecordsPerRequest) {
		if !r.fetchRecords(ctx, peer, batch) {
			return Inventory{}, false
		}
	}
	for _, summary := range slices.Backward(inventory.Summaries) {
		r.reconcileSummary(peer, summary, max(inventory.Head, r.ledger.Head()))
	}
	return inventory, true
}

func (r *Replica) listIncompleteRecords(summaries []ledger.Summary) (hashes []header.Hash) {
	floor := r.getSyncFloor()
	for _, summary := range summaries {
		_, missing := r.admission.findMissingFacts(summary.Hash, summary.Flags&transferableFlags)
		if missing != 0 && summary.Height > floor && !r.ledger.IsPruned(summary.Height, summary.Hash) {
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
	reply, err := r.sendRequest(ctx, syncTimeout, peer, KindGetRecords, encodeHashList(hashes), maxRecordListSize)
	if err != nil {
		return false
	}
	records, err := decodeRecordList(reply)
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
		r.handleFraudNotice(peer, summary.Hash)
		return
	}
	if !found || record.Verified {
		return
	}
	d, isMissed := r.downloads.getDownload(summary.Hash), false
	isNewest := record.Certificate != nil && record.Header.Height+downloadedHeightCount > head
	if d == nil && (isNewest || record.Certificate == nil && r.downloads.countDownloads() < maxDownloadCount/2) {
		d, isMissed = r.startDownload(record), true
	}
	if d != nil && summary.Flags.Has(ledger.FlagVerified) {
		d.addHolder(peer)
		d.updateState(func() { d.isStalled = d.isStalled || isMissed })
	}
}
