package light

import "slices"

const reasonUnwritten = "the verdict is being written to the store"

// maskUnwrittenVerdict returns an unknown verdict instead of one of unwrittenVerdicts. It requires stateMutex.
func (n *Node) maskUnwrittenVerdict(verdict Verdict) Verdict {
	if slices.Contains(n.unwrittenVerdicts, verdict) {
		return Verdict{Height: verdict.Height, HeaderHash: verdict.HeaderHash, Reason: reasonUnwritten}
	}
	return verdict
}

// maskUnwrittenHeights makes status agree with maskUnwrittenVerdict. It requires stateMutex.
func (n *Node) maskUnwrittenHeights(status *NodeStatus) {
	for _, verdict := range n.unwrittenVerdicts {
		if verdict.Height < max(status.FirstHeight, 1) || verdict.Height > status.Head || n.follower.GetVerdict(verdict.Height) != verdict {
			continue
		}
		status.AvailableThrough = min(status.AvailableThrough, verdict.Height-1)
		if !status.OnDemand {
			status.Backlog++
		}
	}
}
