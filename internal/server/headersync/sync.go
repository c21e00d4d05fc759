package headersync

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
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
	// maxPendingPageCount pages cover three round trips of 250 ms at the rate at which two cores verify them.
	maxPendingPageCount = 12
	// A height with one of decidedFlags needs no further record.
	decidedFlags = ledger.FlagCertified | ledger.FlagRejected
)

// pageMode selects how syncPage asks peers.
type pageMode uint8

const (
	pageFromSample pageMode = iota
	// pagePeriodic is pageFromSample with requests that may be deferred.
	pagePeriodic
	// pageConfirmed asks all remaining peers before it takes a height as skipped, because a single one may have a disk that
	// is not old. Those that answer must be a start quorum, because the members of the first one may have left since.
	pageConfirmed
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
		head := s.Ledger.Head()
		if head > syncedHead+TipHeightCount/2 {
			s.fillGaps(s.Tasks.Context(), head, gapFill{syncedHead: syncedHead, endHeight: syncedHead - min(syncedHead, header.HeightWindow)})
		}
		syncedHead = head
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

// gapFill holds the parameters of fillGaps.
type gapFill struct {
	// syncedHead is the head at which the ledger was last complete. Pages from there on may have changed.
	syncedHead uint64
	// endHeight is the highest height that need not be fetched.
	endHeight uint64
	mode      pageMode
	// onProgress, if set, receives the highest height that remains.
	onProgress func(uint64)
}

// fillGaps fetches the pages from lastHeight downward, several at a time. It
// returns the highest height that remains, or 0 if no retained one does.
func (s *Syncer) fillGaps(ctx context.Context, lastHeight uint64, fill gapFill) uint64 {
	var pages sync.WaitGroup
	defer pages.Wait()
	pagesContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var results []chan uint64 // of the pending pages, highest first
	for nextHeight := lastHeight; lastHeight > max(fill.endHeight, s.getSyncFloor()) && ctx.Err() == nil; {
		for len(results) == 0 || len(results) < maxPendingPageCount && nextHeight > max(fill.endHeight, s.getSyncFloor()) {
			page, result := s.getPage(nextHeight), make(chan uint64, 1)
			page.First = max(page.First, fill.endHeight+1)
			results, nextHeight = append(results, result), page.First-1
			pages.Go(func() { result <- s.fillPage(pagesContext, page, fill) })
		}
		lastHeight, results = min(lastHeight, <-results[0]), results[1:]
		nextHeight = min(nextHeight, lastHeight)
		if fill.onProgress != nil && lastHeight > s.getSyncFloor() && ctx.Err() == nil {
			fill.onProgress(lastHeight)
		}
	}
	if lastHeight > s.getSyncFloor() {
		return lastHeight
	}
	s.syncExceptions(ctx, fill.mode)
	return 0
}

// fillPage repeats syncPage until it succeeds or ctx ends, unless the ledger had every certificate of page at fill.syncedHead.
func (s *Syncer) fillPage(ctx context.Context, page dispersalproto.HeightRange, fill gapFill) (previousHeight uint64) {
	if page.Last+header.HeightWindow < fill.syncedHead && s.findGap(page, decidedFlags).Last == 0 {
		return page.First - 1
	}
	for previousHeight = page.Last; previousHeight >= page.Last && ctx.Err() == nil; {
		// The ledger drops the records that exceed its memory before they are committed. The recent heights fit.
		if page.Last+RecentHeightCount <= s.Ledger.Head() && s.Ledger.Flush(ctx) != nil {
			timing.Sleep(ctx, TipInterval)
			continue
		}
		page.First = max(page.First, s.getSyncFloor()+1)
		previousHeight = s.syncPage(ctx, page, fill.mode)
	}
	return previousHeight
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

// findGap returns the smallest range with every height of page that has no record with one of flags. Its Last is 0 if there is none.
func (s *Syncer) findGap(page dispersalproto.HeightRange, flags ledger.Flags) (gap dispersalproto.HeightRange) {
	isPresent := map[uint64]bool{}
	for _, summary := range s.Ledger.ListSummaries(page.First, page.Last, dispersalproto.MaxInventoryCount) {
		isPresent[summary.Height] = isPresent[summary.Height] || summary.Flags.Has(flags)
	}
	for height := page.First; height <= page.Last; height++ {
		if !isPresent[height] {
			gap = dispersalproto.HeightRange{First: cmp.Or(gap.First, height), Last: height}
		}
	}
	return gap
}

// syncPage merges page from one peer after another, until two have answered and neither
// a height of page nor the one below is missing. It returns the highest height below the page
// at which one of them has a record, or 0. If too few answer, it returns page.Last after a delay.
func (s *Syncer) syncPage(ctx context.Context, page dispersalproto.HeightRange, mode pageMode) uint64 {
	isPeriodic := mode == pagePeriodic
	if page.First > page.Last {
		return 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	previousHeight, finished, lock := s.Ledger.FindHeightBelow(page.First), make(chan struct{}, 1), newMergeLock(RequestTimeout)
	asked, answered, current := roster.NodeSet{}, roster.NodeSet{}, roster.NodeSet{}
	// Peers that are catching up themselves have a page before they have the next one.
	hasPrevious := func() bool { return max(previousHeight, s.getSyncFloor()) >= page.First-1 }
	isContiguous := func() bool { return hasPrevious() && s.findGap(page, ledger.FlagHeader).Last == 0 }
	askPeer := func(peer roster.NodeID, heights dispersalproto.HeightRange) {
		asked[peer] = true
		requests.Go(func() {
			defer timing.SendSignal(finished)
			inventory, isMerged := s.syncWithPeer(ctx, peer, heights, isPeriodic, lock)
			if !isMerged {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			current[peer] = inventory.IsCurrent
			previousHeight = max(previousHeight, min(inventory.PreviousHeight, page.First-1))
			if answered[peer] = true; len(answered) >= 2 && isContiguous() {
				cancel()
			}
		})
	}
	for _, peer := range s.Peers.SampleAlternating(pagePeersPerRole) {
		askPeer(peer, page)
		if !timing.WaitForSignalOrTimeout(ctx, finished, syncHedgeDelay+s.getInventoryDelay(peer, isPeriodic)) {
			break
		}
	}
	requests.Wait()
	if mode == pageConfirmed && !isContiguous() {
		// A whole page from each of hundreds of peers would cost megabytes for every unused height.
		gap := s.findGap(page, decidedFlags)
		if !hasPrevious() || gap.Last == 0 {
			gap = dispersalproto.HeightRange{First: page.First, Last: max(gap.Last, page.First)}
		}
		for _, peer := range slices.DeleteFunc(s.Peers.ListConnected(), asked.Has) {
			askPeer(peer, gap)
		}
		requests.Wait()
	}
	hasAnswered := func(node roster.NodeID) bool { return answered.Has(node) || node == s.Runtime.Self }
	switch {
	case len(answered) == 0:
		timing.Sleep(ctx, syncRetryInterval)
	case mode == pageConfirmed && !isContiguous() && s.checkStartQuorum(hasAnswered, current.Has) != nil:
		timing.Sleep(ctx, PageInterval)
	default:
		return previousHeight
	}
	return page.Last
}

// syncTip is syncWithPeer for the tip of peer.
func (s *Syncer) syncTip(ctx context.Context, peer roster.NodeID, isPeriodic bool) (_ dispersalproto.Inventory, isMerged bool) {
	return s.syncWithPeer(ctx, peer, dispersalproto.HeightRange{}, isPeriodic, s.tipLock)
}

// syncWithPeer fetches the facts in heights that peer has and this node lacks.
func (s *Syncer) syncWithPeer(
	ctx context.Context, peer roster.NodeID, heights dispersalproto.HeightRange, isPeriodic bool, lock mergeLock,
) (_ dispersalproto.Inventory, isMerged bool) {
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
	for summaries := range slices.Chunk(inventory.Summaries, PageHeightCount) {
		if !s.mergeRecords(ctx, peer, summaries, lock) {
			return dispersalproto.Inventory{}, false
		}
	}
	for _, summary := range slices.Backward(inventory.Summaries) {
		s.OnSummary(peer, summary, max(inventory.Head, s.Ledger.Head()))
	}
	return inventory, true
}
