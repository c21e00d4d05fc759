package light

import "context"

// subscriptionCapacity is the number of verdicts that a subscriber may leave unread.
const subscriptionCapacity = 1024

// GetVerdict returns the current verdict at height. If the height has several
// headers, it keeps returning the first one that was found available.
func (n *Node) GetVerdict(height uint64) Verdict {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.maskUnwrittenVerdict(n.follower.GetVerdict(height))
}

// GetHeaderVerdict returns the current verdict on the header with hash. Its Height is 0 if the node lacks that header.
func (n *Node) GetHeaderVerdict(hash Hash) Verdict {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.maskUnwrittenVerdict(n.follower.GetHeaderVerdict(hash))
}

// IsPruned reports whether the node's relays say that height is past the network's retention.
// It is false while the node is not connected.
func (n *Node) IsPruned(height uint64) bool {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.follower.IsPruned(height)
}

// ListVerdicts returns the verdict on every header that the node holds, in ascending order of height.
// Those above NodeStatus.Head are rejected or uncertified.
func (n *Node) ListVerdicts() []Verdict {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	verdicts := n.follower.ListVerdicts()
	for index, verdict := range verdicts {
		verdicts[index] = n.maskUnwrittenVerdict(verdict)
	}
	return verdicts
}

// Subscribe returns a channel of the verdicts from now on: each final one, and
// an unknown one for each block that takes over 2 s. The channel is closed when
// ctx ends, when the node closes, and when 1,024 verdicts are left unread.
func (n *Node) Subscribe(ctx context.Context) <-chan Verdict {
	verdicts := make(chan Verdict, subscriptionCapacity)
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.subscribers[verdicts] = struct{}{}
	go func() {
		select {
		case <-ctx.Done():
		case <-n.closed:
		}
		n.stateMutex.Lock()
		defer n.stateMutex.Unlock()
		n.removeSubscriber(verdicts)
	}()
	return verdicts
}

func (n *Node) removeSubscriber(verdicts chan Verdict) {
	if _, found := n.subscribers[verdicts]; found {
		delete(n.subscribers, verdicts)
		close(verdicts)
	}
}

func (n *Node) publishVerdict(verdict Verdict) {
	if n.config.OnVerdict != nil {
		n.config.OnVerdict(verdict)
	}
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	for verdicts := range n.subscribers {
		select {
		case verdicts <- verdict:
		default:
			n.removeSubscriber(verdicts)
		}
	}
}
