package linkability

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

const (
	// minUploadDelay is nearly the shortest time from an answer at an entry to its cells' arrival at their exits.
	minUploadDelay = 200 * time.Millisecond
	// maxMiddleDelay is nearly the longest time from an entry's frame to the middle's.
	maxMiddleDelay = 500 * time.Millisecond
	// minAnswerDelay and maxAnswerDelay bound the time from a connection to the node's answer to a recovery call.
	minAnswerDelay = 10 * time.Millisecond
	maxAnswerDelay = 3 * time.Second
	// standbyDialDelay is the typical time from an upload at its exit to its owner's next dial.
	standbyDialDelay = 500 * time.Millisecond
)

// guessUploader adds the suspects of the rules that apply to a cell that storage nodes received.
func (c *coalition) guessUploader(guess *askerGuess, arrivals []*arrival) {
	if len(arrivals) == 0 {
		return
	}
	first := arrivals[0]
	// The clients of any one member are as likely as those of another.
	entry := c.members[first.tag%Tag(len(c.members))]
	seen := entry.recoveries[first.block]
	if entry != c.views[first.exitIndex] && seen != nil {
		start := first.release.previousTime.Add(-minUploadDelay - maxMiddleDelay)
		end := first.release.time.Add(-minUploadDelay)
		newcomers := seen.firstAnswers.listNodes(start, end)
		guess.suspects[ruleRelease], guess.suspects[ruleRepeatedAnswer] = newcomers, seen.answers.listNodes(start, end)
		guess.suspects[ruleEarlyAnswer] = newcomers[:(len(newcomers)+3)/4]
		guess.suspects[ruleLateAnswer] = newcomers[len(newcomers)*3/4:]
	}
	if len(c.members) > 1 {
		guess.suspects[ruleUploadExit] = c.listSendersToExit(route{first.block, c.findLastKnownHop(first)})
	}
	for _, arrived := range arrivals {
		if c.views[arrived.exitIndex] == nil {
			continue
		}
		guess.isServed = true
		if node, found := c.traceUpload(arrived); found {
			guess.suspects[ruleTrace] = []nodeID{node}
		} else if middle := c.views[arrived.middleIndex]; middle != nil {
			guess.suspects[ruleNamedEntry] = c.clientsByEntry[middle.forwards[arrived.tag].entryIndex]
		}
		guess.suspects[ruleUploadTiming] = append(guess.suspects[ruleUploadTiming], c.matchUploadTiming(arrived)...)
		if arrived == first {
			guess.suspects[ruleUploadConnection] = c.findRecentNodes(arrived.time.Add(-minUploadDelay - maxMiddleDelay))
			guess.suspects[ruleUploadStandby] = c.findRecentNodes(arrived.time.Add(standbyDialDelay))
		}
	}
}

// findLastKnownHop returns the exit of arrived if the coalition knows it, and otherwise the relay that released the cell.
func (c *coalition) findLastKnownHop(arrived *arrival) int {
	if c.views[arrived.exitIndex] != nil || c.views[arrived.release.relayIndex] != nil {
		return arrived.exitIndex
	}
	return arrived.release.relayIndex
}

// findRecentNodes returns the nodes that connected last before an upload reached
// an exit. It omits the coalition's clients, whose uploads other rules find.
func (c *coalition) findRecentNodes(arrival history.Time) (suspects []nodeID) {
	const maxSuspectCount = 16
	for window := 16 * minAnswerDelay; window < maxAnswerDelay && len(suspects) == 0; window *= 2 {
		nodes := c.actions[actionConnect].listNodes(arrival.Add(-window), arrival.Add(-minAnswerDelay))
		for _, node := range slices.Backward(nodes) {
			if len(suspects) == maxSuspectCount {
				break
			}
			if !c.sessions.isSubscribed(node, arrival) {
				suspects = append(suspects, node)
			}
		}
	}
	return suspects
}

// traceUpload follows an upload's ciphertexts back from its exit through a middle and an entry that collude.
func (c *coalition) traceUpload(arrived *arrival) (node nodeID, found bool) {
	if middle := c.views[arrived.middleIndex]; middle != nil {
		return c.findSender(arrived.block, middle.forwards[arrived.tag])
	}
	return 0, false
}

func (c *coalition) findSender(block Tag, hop forward) (node nodeID, found bool) {
	if entry := c.views[hop.entryIndex]; entry != nil && entry.recoveries[block] != nil {
		node, found = entry.recoveries[block].senders[hop.entryTag]
	}
	return node, found
}

// matchUploadTiming returns the clients whose uploads reached an honest middle just before it forwarded arrived.
func (c *coalition) matchUploadTiming(arrived *arrival) (suspects []nodeID) {
	for _, entry := range c.members {
		seen := entry.recoveries[arrived.block]
		if seen != nil && entry != c.views[arrived.exitIndex] && c.views[arrived.middleIndex] == nil {
			sent := seen.sentByMiddle[arrived.middleIndex]
			suspects = append(suspects, sent.listNodes(arrived.time.Add(-maxMiddleDelay), arrived.time)...)
		}
	}
	return suspects
}

// route is the uploads of one block to one exit.
type route struct {
	block     Tag
	exitIndex int
}

// listSendersToExit returns the clients whose uploads a colluding middle forwarded on taken.
func (c *coalition) listSendersToExit(taken route) (senders []nodeID) {
	if cached, found := c.sendersByRoute.Load(taken); found {
		return cached.([]nodeID)
	}
	for _, middle := range c.members {
		if seen := middle.recoveries[taken.block]; seen != nil {
			for _, hop := range seen.forwardsByExit[taken.exitIndex] {
				if node, found := c.findSender(taken.block, hop); found {
					senders = append(senders, node)
				}
			}
		}
	}
	c.sendersByRoute.Store(taken, senders)
	return senders
}
