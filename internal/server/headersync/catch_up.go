package headersync

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/term"
)

const (
	// RecentHeightCount heights below the head are all that a vote, a promise or a report to a producer depends on.
	// A seal reaches furthest. The older heights are fetched in the background.
	RecentHeightCount = term.HistoryLength + epoch.MaxLeadHeights
	// catchUpLogInterval separates the log lines that name the members which catch-up waits for.
	catchUpLogInterval = 10 * time.Second
)

// catchUp fetches what one generation of the ledger may lack. docs/durability.md explains its quorums.
type catchUp struct {
	syncer     *Syncer
	generation uint64
	// ctx ends when a later catchUp replaces this one, or at Close.
	ctx    context.Context
	cancel context.CancelFunc

	// isFinished allows the server to answer. isCurrent additionally means that it has the headers of a
	// start quorum. Only a relay is finished before it is current.
	isFinished, isCurrent atomic.Bool
	// unsyncedHeight is valid once isFinished is set. See Syncer.GetUnsyncedHeight.
	unsyncedHeight atomic.Uint64
	// confirmedHeight is 0 until a relay is current. See Syncer.GetConfirmedHeights.
	confirmedHeight atomic.Uint64

	asked roster.NodeSet // owned by waitForTips
	// tips maps each peer whose tip is merged to Inventory.IsCurrent.
	tips sync.Map
}

// runCatchUp fetches the recent heights that peers have learned since the head was syncedHead, starts
// the fetch of the older ones, and returns the new synced head.
func (s *Syncer) runCatchUp(syncedHead uint64) uint64 {
	c := &catchUp{syncer: s, asked: roster.NodeSet{}}
	c.generation, _ = s.Ledger.GetGeneration()
	c.ctx, c.cancel = context.WithCancel(s.Tasks.Context())
	if previous := s.catchUp.Swap(c); previous != nil {
		previous.cancel()
	}
	var head, unsyncedHeight uint64
	if s.Runtime.Self.Role == roster.RoleStorage {
		c.waitForStartQuorum()
		head, unsyncedHeight = c.fillRecentHeights(syncedHead, pageConfirmed)
		c.isCurrent.Store(c.ctx.Err() == nil)
	} else {
		c.waitForTips(func() error { return s.checkEitherRole(c.hasAnswered) })
		head, unsyncedHeight = c.fillRecentHeights(syncedHead, pageFromSample)
		defer s.Tasks.Go(func() { c.confirmHeights(head) })
	}
	c.unsyncedHeight.Store(unsyncedHeight)
	c.isFinished.Store(c.ctx.Err() == nil)
	if unsyncedHeight > 0 {
		s.Tasks.Go(func() { c.fillOldHeights(unsyncedHeight, syncedHead) })
	}
	return head
}

// fillRecentHeights returns the head at which it began, and the highest height that it has left for fillOldHeights, or 0.
func (c *catchUp) fillRecentHeights(syncedHead uint64, mode pageMode) (head, unsyncedHeight uint64) {
	head = c.syncer.Ledger.Head()
	fill := gapFill{syncedHead: syncedHead, endHeight: head - min(head, RecentHeightCount), mode: mode}
	return head, c.syncer.fillGaps(c.ctx, head, fill)
}

func (c *catchUp) fillOldHeights(lastHeight, syncedHead uint64) {
	startTime := time.Now()
	fill := gapFill{syncedHead: syncedHead, mode: pageConfirmed, onProgress: c.unsyncedHeight.Store}
	if c.syncer.fillGaps(c.ctx, lastHeight, fill); c.ctx.Err() == nil {
		c.unsyncedHeight.Store(0)
		c.syncer.Runtime.Logger.Info("caught up with the old headers", "duration", time.Since(startTime).Round(time.Millisecond))
	}
}

// IsCaughtUp reports whether Ready is closed and the ledger has lost no record since it fetched the recent heights.
func (s *Syncer) IsCaughtUp() bool { return s.getFinishedCatchUp() != nil }

// GetUnsyncedHeight returns the height up to which the ledger may lack records that peers have: math.MaxUint64 unless IsCaughtUp,
// and 0 once it lacks none. A lookup that found nothing proves an absence only above the results of calls before and after it.
func (s *Syncer) GetUnsyncedHeight() uint64 {
	if c := s.getFinishedCatchUp(); c != nil {
		return c.unsyncedHeight.Load()
	}
	return math.MaxUint64
}

// GetConfirmedHeights returns the heights at which a relay lacks a header only if a start quorum has none either.
// The range is empty unless IsCurrent holds, and its end follows the head by about TipInterval.
func (s *Syncer) GetConfirmedHeights() (first, last uint64) {
	if c := s.getFinishedCatchUp(); c != nil {
		return c.unsyncedHeight.Load() + 1, c.confirmedHeight.Load()
	}
	return 1, 0
}

// CountUnsyncedHeights returns the number of retained heights up to GetUnsyncedHeight, or 0 unless IsCaughtUp.
func (s *Syncer) CountUnsyncedHeights() uint64 {
	if height := s.GetUnsyncedHeight(); height != math.MaxUint64 {
		return height - min(height, s.getSyncFloor())
	}
	return 0
}

// IsCurrent reports whether this server has the header of every recent receipt that it has witnessed, in any of its runs.
func (s *Syncer) IsCurrent() bool {
	c := s.getFinishedCatchUp()
	return c != nil && c.isCurrent.Load()
}

// getFinishedCatchUp returns nil unless IsCaughtUp holds.
func (s *Syncer) getFinishedCatchUp() *catchUp {
	if !timing.IsClosed(s.ready) {
		return nil
	}
	c := s.catchUp.Load()
	if generation, isIntact := s.Ledger.GetGeneration(); isIntact && generation == c.generation && c.isFinished.Load() {
		return c
	}
	return nil
}

// confirmHeights makes a relay current, whose recent heights at sampledHead are from a sample of its peers.
// Until c.ctx ends, it then has a start quorum confirm each further height that it lacks.
func (c *catchUp) confirmHeights(sampledHead uint64) {
	s := c.syncer
	c.waitForStartQuorum()
	head := s.Ledger.Head()
	s.fillGaps(c.ctx, head, gapFill{syncedHead: sampledHead, endHeight: sampledHead - min(sampledHead, RecentHeightCount), mode: pageConfirmed})
	for c.isCurrent.Store(c.ctx.Err() == nil); c.ctx.Err() == nil; {
		c.confirmedHeight.Store(head)
		fill := gapFill{syncedHead: math.MaxUint64, endHeight: head, mode: pageConfirmed} // Only a gap causes a request.
		timing.WaitForTick(c.ctx, TipInterval)
		if head = s.Ledger.Head(); head > fill.endHeight {
			s.fillGaps(c.ctx, head, fill)
		}
	}
}

// waitForStartQuorum merges the tips of a start quorum. It gives the relays RequestTimeout
// even if the storage nodes suffice, because they know the headers if every storage disk is old.
func (c *catchUp) waitForStartQuorum() {
	network, start := c.syncer.Runtime.Network, time.Now()
	c.waitForTips(func() error {
		if err := c.syncer.checkStartQuorum(c.hasAnswered, c.isPeerCurrent); err != nil || time.Since(start) >= RequestTimeout {
			return err
		}
		return network.CheckCount(roster.RoleRelay, len(network.Relays)/2+1, c.hasAnswered)
	})
}

// checkStartQuorum waits for no member that a link names as lost, once the epoch is closed. The server then
// casts no first vote, so a header that only those members knew cannot lose its height.
func (s *Syncer) checkStartQuorum(hasAnswered, isCurrent func(roster.NodeID) bool) error {
	runtime := s.Runtime
	network := runtime.Network
	err := network.CheckStartQuorum(hasAnswered, isCurrent)
	if err == nil || !runtime.Epoch.IsClosed() {
		return err
	}
	chain, _ := runtime.Chain.Get()
	mayReturn := func(node roster.NodeID) bool {
		member, _ := network.GetMember(node)
		return !chain.IsLost(member.IdentityKey)
	}
	if network.CheckStartQuorum(mayReturn, isCurrent) == nil {
		return err
	}
	return network.CheckCount(roster.RoleStorage, network.Quorum(), hasAnswered)
}

// checkEitherRole ends a relay's catch-up. Its vote excludes no other header, so it needs only
// one of the two roles, and storage nodes cannot keep it from starting.
func (s *Syncer) checkEitherRole(hasAnswered func(roster.NodeID) bool) error {
	network := s.Runtime.Network
	const selfCount = 1
	storageError := network.CheckCount(roster.RoleStorage, network.StorageFaultCount()+1, hasAnswered)
	relayError := network.CheckCount(roster.RoleRelay, len(network.Relays)/2+1+selfCount, hasAnswered)
	if storageError == nil || relayError == nil {
		return nil
	}
	return fmt.Errorf("%w, or %w", storageError, relayError)
}

func (c *catchUp) hasAnswered(node roster.NodeID) bool {
	_, found := c.tips.Load(node)
	return found || node == c.syncer.Runtime.Self
}

func (c *catchUp) isPeerCurrent(peer roster.NodeID) bool {
	isCurrent, found := c.tips.Load(peer)
	return found && isCurrent.(bool)
}

// waitForTips merges the tip of each peer as it connects, until checkTips returns nil or c.ctx ends.
func (c *catchUp) waitForTips(checkTips func() error) {
	s := c.syncer
	defer s.Runtime.SetUnreadyCause(nil)
	start, logLimit := time.Now(), rate.Sometimes{Interval: catchUpLogInterval}
	for err := checkTips(); err != nil; err = checkTips() {
		for _, peer := range slices.DeleteFunc(s.Peers.ListConnected(), c.asked.Has) {
			c.asked[peer] = true
			s.Tasks.Go(func() { c.collectTip(peer) })
		}
		if !c.isFinished.Load() {
			s.Runtime.SetUnreadyCause(err)
			if time.Since(start) > RequestTimeout {
				logLimit.Do(func() { s.Runtime.Logger.Info("not caught up", "error", err) })
			}
		}
		if !timing.WaitForSignalOrTimeout(c.ctx, s.linkUp, TipInterval) {
			return
		}
	}
}

// collectTip asks again while peer is not current, because peer may reach servers that this one does not.
func (c *catchUp) collectTip(peer roster.NodeID) {
	s := c.syncer
	for !c.isCurrent.Load() {
		delay := syncRetryInterval
		// A tip whose head exceeds this node's height limit does not count yet.
		tip, isMerged := s.syncTip(c.ctx, peer, false)
		if isMerged && tip.Head <= max(s.Ledger.Head(), tip.PrunedHeight) && c.copyTerm(peer, tip.IsCurrent) {
			c.tips.Store(peer, tip.IsCurrent)
			timing.SendSignal(s.linkUp)
			delay = RequestTimeout
		}
		if c.isPeerCurrent(peer) || !timing.Sleep(c.ctx, delay) {
			return
		}
	}
}

// copyTerm reports whether this server has the term of peer, whose tip reported isCurrent.
func (c *catchUp) copyTerm(peer roster.NodeID, isCurrent bool) bool {
	return c.hasAnswered(peer) && !isCurrent || c.syncer.CopyTerm(c.ctx, peer, isCurrent) == nil
}
