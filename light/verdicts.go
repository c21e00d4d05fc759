package light

import "context"

// subscriptionCapacity is the number of verdicts that a subscriber may leave unread.
const subscriptionCapacity = 1024

// GetVerdict returns the current verdict at height. If the height has several
// headers, it keeps returning the first one that was found available.
func (n *Node) GetVerdict(height uint64) Verdict {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.sampler.GetVerdict(height)
}

// GetHeaderVerdict returns the current verdict on the header with hash. Its Height is 0 if the node lacks that header.
func (n *Node) GetHeaderVerdict(hash Hash) Verdict {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.sampler.GetHeaderVerdict(hash)
}

// GetStatus returns the node's progress.
func (n *Node) GetStatus() NodeStatus {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.sampler.GetProgress()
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

// WaitForHeight waits until the verdict at height is available or rejected.
// If ctx ends or the node closes first, it returns the unknown verdict and an error.
func (n *Node) WaitForHeight(ctx context.Context, height uint64) (Verdict, error) {
	return n.waitForVerdict(ctx, func() Verdict { return n.GetVerdict(height) })
}

// WaitForHeader is WaitForHeight for the header with hash.
func (n *Node) WaitForHeader(ctx context.Context, hash Hash) (Verdict, error) {
	return n.waitForVerdict(ctx, func() Verdict { return n.GetHeaderVerdict(hash) })
}

// waitForVerdict reads the verdict after noticing a cancellation, so a final verdict always takes precedence.
func (n *Node) waitForVerdict(ctx context.Context, getVerdict func() Verdict) (Verdict, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var err error
	for updates := n.Subscribe(ctx); ; {
		if verdict := getVerdict(); verdict.Status != StatusUnknown {
			return verdict, nil
		} else if err != nil {
			return verdict, err
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-n.closed:
			err = ErrClosed
		case _, isOpen := <-updates:
			if !isOpen {
				updates = n.Subscribe(ctx)
			}
		}
	}
}
