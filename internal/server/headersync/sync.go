package headersync

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// TipInterval separates the comparisons with one storage node and one relay.
	TipInterval = time.Second
	// PageInterval separates the pages of the continuous comparison of history.
	PageInterval = 4 * time.Second
	// syncRetryInterval follows a failed request that catch-up depends on.
	syncRetryInterval = 250 * time.Millisecond
	// RequestTimeout bounds a request for an inventory or for records.
	RequestTimeout = 3 * time.Second
	// syncHedgeDelay is how long one peer may delay asking the next.
	syncHedgeDelay = 300 * time.Millisecond
	// pagePeersPerRole storage nodes, and as many relays, are asked for a page
	// one after another.
	pagePeersPerRole = 3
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

// getSyncFloor returns the highest height that anti-entropy skips. A fetched
// record starts a new retention window, so without the peers' pruned height
// nodes with empty disks would pass expired records on indefinitely.
func (s *Syncer) getSyncFloor() uint64 {
	return max(s.Ledger.GetAdmissionFloor(), s.GetPeerPrunedHeight(), max(s.Runtime.Network.FirstHeight, 1)-1)
}

// runSync catches up, closes Ready, and then compares history with peers forever.
func (s *Syncer) runSync() {
	syncedHead := s.runCatchUp(s.initialHead)
	if s.Tasks.Context().Err() != nil {
		return
	}
	s.adoptPrunedHeight()
	close(s.ready)
	s.OnReady()
	var cursor uint64
	for pageTime := time.Now(); timing.WaitForTick(s.Tasks.Context(), TipInterval); {
		if _, isIntact := s.Ledger.GetGeneration(); isIntact && !s.IsCaughtUp() {
			syncedHead = s.runCatchUp(0)
		}
		if head := s.Ledger.Head(); head > syncedHead+TipHeightCount/2 {
			syncedHead = s.fillGaps(s.Tasks.Context(), syncedHead, pageFromSample)
		} else {
			syncedHead = head
		}
		s.adoptPrunedHeight()
		if time.Since(pageTime) >= PageInterval {
			if cursor <= s.getSyncFloor() {
				cursor = syncedHead - min(syncedHead, TipHeightCount)
			}
			pageTime, cursor = time.Now(), s.syncPage(s.Tasks.Context(), s.getPage(cursor), pagePeriodic)
			s.syncExceptions(s.Tasks.Context(), pagePeriodic)
		}
	}
}

// fillGaps fetches, newest first, each page that has a height without a record
// or that may have changed since the head was syncedHead. It returns the head
// at which it began.
func (s *Syncer) fillGaps(ctx context.Context, syncedHead uint64, mode pageMode) uint64 {
	head := s.Ledger.Head()
	for cursor := head; cursor > s.getSyncFloor() && ctx.Err() == nil; {
		if page := s.getPage(cursor); cursor+header.HeightWindow < syncedHead && s.hasEveryHeight(page) {
			cursor = page.First - 1
		} else {
			cursor = s.syncPage(ctx, page, mode)
		}
	}
	s.syncExceptions(ctx, mode)
	return head
}

// syncExceptions fetches, newest first, the certified records that peers retain below their pruned height.
func (s *Syncer) syncExceptions(ctx context.Context, mode pageMode) {
	exceptions, cursor := s.getPeerConsensus().majority.exceptions, header.MaxHeight
	for _, height := range slices.Backward(exceptions) {
		page := dispersalproto.HeightRange{First: max(exceptions[0], height-min(height, PageHeightCount-1)), Last: height}
		for height <= cursor && height > s.Ledger.GetAdmissionFloor() && !s.Ledger.HasCertifiedBlock(height) && ctx.Err() == nil {
			cursor = s.syncPage(ctx, page, mode)
		}
	}
}

func (s *Syncer) getPage(lastHeight uint64) dispersalproto.HeightRange {
	return dispersalproto.HeightRange{First: max(s.getSyncFloor(), lastHeight-min(lastHeight, PageHeightCount)) + 1, Last: lastHeight}
}

func (s *Syncer) hasEveryHeight(page dispersalproto.HeightRange) bool {
	summaries := s.Ledger.ListSummaries(page.First, page.Last, dispersalproto.MaxInventoryCount)
	heights := slices.CompactFunc(summaries, func(left, right ledger.Summary) bool { return left.Height == right.Height })
	return page.First+uint64(len(heights)) > page.Last
}

// syncPage merges page from one peer after another,
// until two have answered and no height is missing. It returns the highest
// height below the page at which one of them has a record, or 0. If nobody
// answers, it returns page.Last after a delay.
func (s *Syncer) syncPage(ctx context.Context, page dispersalproto.HeightRange, mode pageMode) uint64 {
	isPeriodic := mode == pagePeriodic
	if page.First > page.Last {
		return 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	previousHeight, answerCount, finished := s.Ledger.FindHeightBelow(page.First), 0, make(chan struct{}, 1)
	asked := roster.NodeSet{}
	askPeer := func(peer roster.NodeID) {
		asked[peer] = true
		requests.Go(func() {
			defer timing.SendSignal(finished)
			inventory, isMerged := s.syncWithPeer(ctx, peer, page, isPeriodic)
			if !isMerged {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			previousHeight = max(previousHeight, min(inventory.PreviousHeight, page.First-1))
			if answerCount++; answerCount >= 2 && s.hasEveryHeight(page) {
				cancel()
			}
		})
	}
	for _, peer := range s.Peers.SampleAlternating(pagePeersPerRole) {
		askPeer(peer)
		if !timing.WaitForSignalOrTimeout(ctx, finished, syncHedgeDelay+s.getInventoryDelay(peer, isPeriodic)) {
			break
		}
	}
	requests.Wait()
	if mode == pageFromAll && !s.hasEveryHeight(page) {
		for _, peer := range slices.DeleteFunc(s.Peers.ListConnected(), asked.Has) {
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
func (s *Syncer) syncWithPeer(ctx context.Context, peer roster.NodeID, heights dispersalproto.HeightRange, isPeriodic bool) (_ dispersalproto.Inventory, isMerged bool) {
	reply, err := s.requestInventory(ctx, peer, heights, isPeriodic)
	if err != nil {
		return dispersalproto.Inventory{}, false
	}
	inventory, err := dispersalproto.DecodeInventory(reply)
	if err != nil {
		s.Runtime.CountDrop("invalid_reply")
		return dispersalproto.Inventory{}, false
	}
	s.Admission.SetPeerHead(peer, inventory.Head)
	if heights == (dispersalproto.HeightRange{}) {
		s.recordTip(peer, inventory)
		// syncExceptions fetches these if other peers agree. One peer's may have expired everywhere else.
		inventory.Summaries = slices.DeleteFunc(inventory.Summaries, func(summary ledger.Summary) bool { return summary.Height+TipHeightCount < inventory.Head })
	}
	for batch := range slices.Chunk(inventory.Summaries, dispersalproto.MaxRecordsPerRequest) {
		if !s.fetchRecords(ctx, peer, batch) {
			return dispersalproto.Inventory{}, false
		}
	}
	for _, summary := range slices.Backward(inventory.Summaries) {
		s.OnSummary(peer, summary, max(inventory.Head, s.Ledger.Head()))
	}
	return inventory, true
}

func (s *Syncer) listIncompleteRecords(summaries []ledger.Summary) (hashes []header.Hash) {
	floor := s.Ledger.GetAdmissionFloor()
	for _, summary := range summaries {
		_, missing := s.Admission.FindMissingFacts(summary.Hash, summary.Flags&dispersalproto.TransferableFlags)
		if missing != 0 && summary.Height > floor && !s.IsPrunedByPeers(summary.Height) &&
			(missing.Has(ledger.FlagCertified) || !s.Ledger.IsPruned(summary.Height, summary.Hash)) {
			hashes = append(hashes, summary.Hash)
		}
	}
	return hashes
}

// fetchRecords reports whether peer supplied valid records for the summaries.
func (s *Syncer) fetchRecords(ctx context.Context, peer roster.NodeID, summaries []ledger.Summary) bool {
	if len(s.listIncompleteRecords(summaries)) == 0 {
		return true
	}
	select {
	case s.mergeSlot <- struct{}{}:
		defer func() { <-s.mergeSlot }()
	case <-time.After(syncHedgeDelay):
	}
	hashes := s.listIncompleteRecords(summaries)
	if len(hashes) == 0 {
		return true
	}
	reply, err := s.Peers.SendRequest(ctx, RequestTimeout, peer, dispersalproto.KindGetRecords, dispersalproto.EncodeHashList(hashes), dispersalproto.MaxRecordListSize)
	if err != nil {
		return false
	}
	records, err := dispersalproto.DecodeRecordList(reply)
	if err != nil {
		s.Runtime.CountDrop("invalid_reply")
		return false
	}
	for _, record := range records {
		if admission.IgnoreRefusal(s.StoreRecord(record)) != nil {
			return false
		}
	}
	return len(records) > 0
}
