package sampler

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// DemandLifetime is how long a request stays in force. A caller that still waits repeats it sooner.
	DemandLifetime = time.Minute
	maxDemandCount = 256
	// Queries for requested blocks stay below half of a relay's quota for one connection.
	// Beyond that quota the entry would also delay the circuits for new blocks.
	demandQueryRate  = 5 // Per second.
	demandQueryBurst = 16
)

// demandTable holds the blocks that the user has asked for.
type demandTable struct {
	// isOnDemand makes the node sample only those blocks, and hold no connection without one.
	isOnDemand bool
	demands    []*demand
	// connectedUntil lets requests that follow each other share their connections.
	connectedUntil time.Time
	demandQuota    *rate.Limiter // nil before the first request.
	prunedDemands  []prunedDemand
}

// demand names a height, or a header if height is 0.
type demand struct {
	query
	demandSlot
	height    uint64
	hash      header.Hash
	expiresAt time.Time
}

// SetOnDemand selects whether the node samples only requested blocks. Blocks from the time
// in that mode stay unknown. Call Advance afterwards.
func (s *Sampler) SetOnDemand(isOnDemand bool) {
	if isOnDemand == s.isOnDemand {
		return
	}
	isSkipImplicit := isOnDemand && !s.isSkipPending()
	s.isOnDemand = isOnDemand
	s.SkipBacklog()
	s.isSkipImplicit = isSkipImplicit
	for _, c := range slices.Backward(s.circuits) {
		if !s.isAwaited(c) {
			s.closeCircuit(c)
		}
	}
}

// IsOnDemand returns the mode that SetOnDemand selected.
func (s *Sampler) IsOnDemand() bool { return s.isOnDemand }

// IsIdle reports whether the node needs no connection, because it samples on demand and has no recent request.
func (s *Sampler) IsIdle() bool { return s.isOnDemand && s.hasPassed(s.connectedUntil) }

// RequestHeight makes the node sample height, anywhere in the network's retention. Call Advance afterwards.
func (s *Sampler) RequestHeight(now time.Time, height uint64) {
	if height >= 1 && height <= header.MaxHeight {
		s.addDemand(now, demand{height: height})
	}
}

// RequestHeader is RequestHeight for the header with hash.
func (s *Sampler) RequestHeader(now time.Time, hash header.Hash) {
	s.addDemand(now, demand{hash: hash})
}

func (s *Sampler) addDemand(now time.Time, added demand) {
	s.setTime(now)
	if s.demandQuota == nil {
		s.demandQuota = rate.NewLimiter(demandQueryRate, demandQueryBurst)
	}
	if len(s.demands)+len(s.backlog) == 0 {
		s.entry.congestion.discardGrowth()
	}
	added.expiresAt = now.Add(DemandLifetime)
	for _, d := range s.demands {
		if d.height == added.height && d.hash == added.hash {
			d.expiresAt = added.expiresAt
			return
		}
	}
	s.demands = append(s.demands[max(0, len(s.demands)+1-maxDemandCount):], &added)
}

func (s *Sampler) isDemanded(height uint64, hash header.Hash) bool {
	return s.isHeightDemanded(height) ||
		slices.ContainsFunc(s.demands, func(d *demand) bool { return d.height == 0 && d.hash == hash })
}

func (s *Sampler) isHeightDemanded(height uint64) bool {
	return slices.ContainsFunc(s.demands, func(d *demand) bool { return d.height == height })
}

// expireDemands reports whether the node needs its connections.
func (s *Sampler) expireDemands() (shouldConnect bool) {
	s.demands = slices.DeleteFunc(s.demands, func(d *demand) bool {
		s.updatePrunedDemand(d.height)
		isDecided := s.GetVerdict(d.height).Status != StatusUnknown ||
			s.GetHeaderVerdict(d.hash).Status != StatusUnknown
		return isDecided || s.hasPassed(d.expiresAt) || s.IsPruned(d.height)
	})
	if len(s.demands) > 0 {
		s.connectedUntil = s.now.Add(repairDelay)
	}
	return !s.IsIdle()
}

// queryDemands sends the queries that are due, the longest overdue first, while the quota lasts.
func (s *Sampler) queryDemands() {
	due := slices.DeleteFunc(slices.Clone(s.demands), func(d *demand) bool { return !s.isQueryDue(d) })
	slices.SortStableFunc(due, func(a, b *demand) int { return a.queryAt.Compare(b.queryAt) })
	if len(due) == 0 {
		return
	}
	freeSlotCount, isWindowFull := s.countFreeDemandSlots(), false
	for _, d := range due {
		needsSlot := s.isOldDemand(d) && !s.isQueryInFlight(d)
		if needsSlot && freeSlotCount <= 0 {
			isWindowFull = true
			continue
		}
		if !s.demandQuota.AllowN(s.now, 1) {
			return
		}
		if needsSlot {
			d.demandSlot, freeSlotCount = demandSlot{queriedAt: s.now}, freeSlotCount-1
		}
		if d.height == 0 && !s.mayBeRenewed(s.getDemandedHeight(d)) {
			c := s.advanceQuery(&d.query)
			c.proofs.exemptions.addNotices(s.now, 1)
			s.sendMessage(c, &lightproto.GetRecord{HeaderHash: d.hash})
		} else {
			s.queryHeights(s.advanceQuery(&d.query), []uint64{s.getDemandedHeight(d)})
		}
		// A relay does not answer a query for a block that it lacks, and no overdue block makes this node poll.
		if s.isOnDemand && s.entry.askedAt.IsZero() && s.hasPassed(s.entry.statusAt.Add(answerTimeout)) {
			s.pollConnection(s.entry.connection)
		}
	}
	if isWindowFull {
		s.waitForDemandSlot()
	}
}

func (s *Sampler) isQueryDue(d *demand) bool {
	return (!s.isSamplingDemand(d) || s.mayBeRenewed(s.getDemandedHeight(d))) && d.height <= s.head+header.HeightWindow && s.hasPassed(d.queryAt)
}

func (s *Sampler) isSamplingDemand(d *demand) bool {
	b := s.blocks[d.hash]
	return s.hasBlockAwaitingSamples(d.height) || (b != nil && b.isAwaitingSamples())
}
