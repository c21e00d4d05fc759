package broadcast

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// Rates above evenRateFraction of the median count as equal, so no report attracts more than an even share.
	evenRateFraction = 0.75
	// Differences in the time to forward one row do not count below minRowTime.
	minRowTime = 25 * time.Millisecond
	// rateRecoveryFactor raises a node's rate with each block of which it gets no row, so that it is measured again.
	rateRecoveryFactor = 1.02

	// minEchoTimeout exceeds the difference between any two round trips on Earth.
	minEchoTimeout = 300 * time.Millisecond
)

// forwarder is what the producer knows about a storage node. All of it comes from that node, except failureHeight.
type forwarder struct {
	// rate is in bytes per second, and 0 if unknown.
	rate float64
	// failureHeight is the highest started height when it failed, and 0 once it has signed a higher block.
	failureHeight uint64
	// The sequences of the latest echo requests that were sent, that were answered, and whose timeout has passed.
	sentSequence, answeredSequence, dueSequence uint64
}

func (f *forwarder) isSilent() bool { return f.answeredSequence < f.dueSequence }

// echoRound holds the echo requests that precede the rows of one block.
type echoRound struct {
	sequence        uint64
	startTime       time.Time
	recipients      roster.NodeSet
	unansweredCount int
}

// forwarderTable decides which storage nodes get rows. It reads no clock and sends nothing. See journal/forwarding.md.
type forwarderTable struct {
	forwarders []forwarder // by index
	// rounds holds those that fewer than half of their recipients have answered.
	rounds       []*echoRound
	lastSequence uint64
	// certifiedSequence is that of the latest block that was certified, or 0.
	certifiedSequence uint64
}

func newForwarderTable(network *roster.Network) forwarderTable {
	return forwarderTable{forwarders: make([]forwarder, len(network.Storage))}
}

// startRound returns the sequence of an echo request to each of recipients.
func (t *forwarderTable) startRound(recipients roster.NodeSet, now time.Time) uint64 {
	t.lastSequence++
	evenRate := t.getEvenRate()
	for index := range t.forwarders {
		if f := &t.forwarders[index]; recipients[roster.NodeID{Role: roster.RoleStorage, Index: index}] {
			f.sentSequence = t.lastSequence
		} else if f.rate < evenRate {
			f.rate *= rateRecoveryFactor
		}
	}
	round := &echoRound{sequence: t.lastSequence, startTime: now, recipients: recipients, unansweredCount: len(recipients)}
	t.rounds = append(t.rounds[max(0, len(t.rounds)+1-maxBlockCount):], round)
	return t.lastSequence
}

// addReply returns the rounds that half of their recipients have now answered. The caller passes each to expireRound after its timeout.
func (t *forwarderTable) addReply(from roster.NodeID, sequence, rate uint64) (answered []*echoRound) {
	f := &t.forwarders[from.Index]
	previous := f.answeredSequence
	f.answeredSequence, f.rate = max(previous, min(sequence, f.sentSequence)), float64(rate)
	t.rounds = slices.DeleteFunc(t.rounds, func(round *echoRound) bool {
		if round.recipients[from] && previous < round.sequence && round.sequence <= f.answeredSequence {
			round.unansweredCount--
		}
		if 2*round.unansweredCount > len(round.recipients) {
			return false
		}
		answered = append(answered, round)
		return true
	})
	return answered
}

// getTimeout is relative to the first half of the replies, so a slow producer or network makes nobody silent.
func (r *echoRound) getTimeout(now time.Time) time.Duration {
	return max(minEchoTimeout, now.Sub(r.startTime))
}

// expireRound reports whether a further node is silent.
func (t *forwarderTable) expireRound(round *echoRound) (hasChanged bool) {
	for node := range round.recipients {
		f := &t.forwarders[node.Index]
		wasSilent := f.isSilent()
		f.dueSequence = max(f.dueSequence, round.sequence)
		hasChanged = hasChanged || f.isSilent() && !wasSilent
	}
	return hasChanged
}

// resetLink forgets the requests that a link has lost.
func (t *forwarderTable) resetLink(node roster.NodeID) {
	t.forwarders[node.Index].answeredSequence = t.lastSequence
}

// recordCertificate ends the earlier failures of its signers.
func (t *forwarderTable) recordCertificate(height uint64, certificate header.Certificate) {
	for index := range t.forwarders {
		if f := &t.forwarders[index]; height > f.failureHeight && certificate.HasSigner(index) {
			f.failureHeight = 0
		}
	}
}

// getEvenRate returns the rate from which on a node gets a full share, or 0 while fewer than half have reported one.
func (t *forwarderTable) getEvenRate() float64 {
	rates := make([]float64, len(t.forwarders))
	for index, f := range t.forwarders {
		rates[index] = f.rate
	}
	slices.Sort(rates)
	return evenRateFraction * rates[len(rates)/2]
}

// candidate is a connected storage node during an assignment.
type candidate struct {
	node roster.NodeID
	// A node gets rows only when those of lower rank have their limit.
	rank uint64
	// rowTime is how long it takes to forward one row, and receiveTime to receive the block.
	rowTime, receiveTime time.Duration
	// rowCount counts its rows of this block, and load its bytes of the other blocks in flight.
	rowCount, load int
	// isConfirmed means that it has signed the latest certified block, or answered its echo request.
	isConfirmed bool
}

// listCandidates ranks silent nodes after failed ones, and those after all others.
func (t *forwarderTable) listCandidates(nodes []roster.NodeID, plan Plan, latest header.Certificate) []*candidate {
	serverCount := len(plan.network.Storage) + len(plan.network.Relays)
	evenRate, candidates := t.getEvenRate(), make([]*candidate, len(nodes))
	for index, node := range nodes {
		f := &t.forwarders[node.Index]
		c := &candidate{node: node, rank: 2 * f.failureHeight, rowTime: minRowTime}
		c.isConfirmed = latest.HasSigner(node.Index) || t.certifiedSequence > 0 && f.answeredSequence >= t.certifiedSequence
		if f.isSilent() {
			c.rank = 1 << 63
		}
		if rate := min(cmp.Or(f.rate, evenRate), evenRate); rate > 0 {
			c.rowTime = max(minRowTime, time.Duration(min(float64(plan.geometry.EncodedHalfRowSize()*serverCount)/rate, 3600)*float64(time.Second)))
		}
		c.receiveTime = c.rowTime * time.Duration(plan.geometry.DataRowCount()) / time.Duration(serverCount)
		candidates[index] = c
	}
	return candidates
}

// getFinishTime returns when the node could vote if it got one more row.
func (c *candidate) getFinishTime() time.Duration {
	return c.receiveTime + c.rowTime*time.Duration(c.rowCount+1)
}

// selectCandidate returns the node that would finish one more row first, or nil if each has maxRowCount rows.
func selectCandidate(candidates []*candidate, maxRowCount int) (best *candidate) {
	for _, c := range candidates {
		if c.rowCount < maxRowCount && (best == nil || cmp.Or(
			cmp.Compare(c.rank, best.rank),
			cmp.Compare(c.getFinishTime(), best.getFinishTime()),
			cmp.Compare(c.load, best.load),
		) < 0) {
			best = c
		}
	}
	return best
}
