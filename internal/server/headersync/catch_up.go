package headersync

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

// catchUpLogInterval separates the log lines that name the members which catch-up waits for.
const catchUpLogInterval = 10 * time.Second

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

	asked roster.NodeSet // owned by waitForTips
	// tips maps each peer whose tip is merged to Inventory.IsCurrent.
	tips sync.Map
}

// runCatchUp fetches what the peers have learned since the head was syncedHead, and returns the new synced head.
func (s *Syncer) runCatchUp(syncedHead uint64) uint64 {
	c := &catchUp{syncer: s, asked: roster.NodeSet{}}
	c.generation, _ = s.Ledger.GetGeneration()
	c.ctx, c.cancel = context.WithCancel(s.Tasks.Context())
	if previous := s.catchUp.Swap(c); previous != nil {
		previous.cancel()
	}
	if s.Runtime.Self.Role == roster.RoleStorage {
		syncedHead = c.becomeCurrent(syncedHead)
	} else {
		c.waitForTips(c.checkEitherRole)
		syncedHead = s.fillGaps(c.ctx, syncedHead, pageFromSample)
		defer s.Tasks.Go(func() { c.becomeCurrent(syncedHead) })
	}
	c.isFinished.Store(c.ctx.Err() == nil)
	return syncedHead
}

// IsCaughtUp reports whether Ready is closed and the ledger has lost no record
// since it caught up. Only then does a lookup that found nothing, made before
// this call, show that the record does not exist.
func (s *Syncer) IsCaughtUp() bool { return s.getFinishedCatchUp() != nil }

// IsCurrent reports whether this server has the header of every receipt that it has witnessed, in any of its runs.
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

// becomeCurrent fetches the headers of a start quorum, and returns the new synced head. It gives the relays
// RequestTimeout even if the storage nodes suffice, because they know the headers if every storage disk is old.
func (c *catchUp) becomeCurrent(syncedHead uint64) uint64 {
	network, start := c.syncer.Runtime.Network, time.Now()
	c.waitForTips(func() error {
		if err := network.CheckStartQuorum(c.hasAnswered, c.isPeerCurrent); err != nil || time.Since(start) >= RequestTimeout {
			return err
		}
		return network.CheckCount(roster.RoleRelay, len(network.Relays)/2+1, c.hasAnswered)
	})
	syncedHead = c.syncer.fillGaps(c.ctx, syncedHead, pageFromAll)
	c.isCurrent.Store(c.ctx.Err() == nil)
	return syncedHead
}

// checkEitherRole ends a relay's catch-up. Its vote excludes no other header, so it needs only
// one of the two roles, and storage nodes cannot keep it from starting.
func (c *catchUp) checkEitherRole() error {
	network := c.syncer.Runtime.Network
	const selfCount = 1
	storageError := network.CheckCount(roster.RoleStorage, network.StorageFaultCount()+1, c.hasAnswered)
	relayError := network.CheckCount(roster.RoleRelay, len(network.Relays)/2+1+selfCount, c.hasAnswered)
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
		tip, isMerged := s.syncWithPeer(c.ctx, peer, dispersalproto.HeightRange{}, false)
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
