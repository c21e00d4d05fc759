package light

import (
	"context"
	"errors"
	"time"

	"github.com/baltra/dasnet/internal/sampler/backlog"
)

// requestInterval is how often a wait repeats its request, which would otherwise expire.
const requestInterval = backlog.RequestLifetime / 6

var (
	// ErrClosed is returned by a wait that Close ended.
	ErrClosed = errors.New("light node is closed")
	// ErrPruned is returned by a wait for a block that is past the network's retention.
	ErrPruned = errors.New("the block has been pruned: it is past the network's retention")
)

// RequestHeight starts sampling the block at height, anywhere in the network's retention, unless its verdict
// is final. The node tries for one minute, and works on the latest 256 requests. The Wait methods call it.
func (n *Node) RequestHeight(height uint64) {
	n.updateSampler(func() { n.follower.RequestHeight(time.Now(), height) })
}

// RequestHeader is RequestHeight for the header with hash.
func (n *Node) RequestHeader(hash Hash) {
	n.updateSampler(func() { n.follower.RequestHeader(time.Now(), hash) })
}

// SetOnDemand selects whether the node samples only requested blocks, which suits a metered link.
// Without a request it then has no connection. The blocks that it skips stay unknown until they are requested.
func (n *Node) SetOnDemand(isOnDemand bool) {
	n.updateSkip(func() {
		n.isOnDemand = isOnDemand
		n.follower.SetOnDemand(isOnDemand || n.isBudgetSpent)
	})
}

// SkipBacklog makes the node continue at the newest block, and raises NodeStatus.FirstHeight to it. The blocks
// that it missed stay unknown until they are requested. Call it before Resume, so that it does not begin to download them.
// The skip survives a restart. A paused node stores it before the call returns, unless its store is in use or fails.
// NodeStatus.Error then says so, and a kill loses the skip until a later Pause, Resume or Close has stored it.
func (n *Node) SkipBacklog() { n.updateSkip(n.follower.SkipBacklog) }

// updateSkip is updateSampler for an update that changes the pending skip. A paused node has no next step, and
// must not take the store's lock in the background, so it writes at once. Config.OnVerdict is not running then.
func (n *Node) updateSkip(update func()) {
	var isPauseComplete bool
	n.updateSampler(func() {
		update()
		isPauseComplete, n.hasSkipSinceSuspend = n.isPauseComplete, true
	})
	if isPauseComplete {
		n.stepMutex.Lock()
		defer n.stepMutex.Unlock()
		n.storeSkipOfPausedNode()
	}
}

// updateSampler leaves the resulting actions to the next step, so it works during a pause and waits for no Store.
func (n *Node) updateSampler(update func()) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	update()
	n.timer.Reset(time.Nanosecond)
}

// WaitForHeight requests the block at height, and waits until its verdict is available or rejected. It returns
// the unknown verdict and an error if ctx ends, if the node closes (ErrClosed), or if the block is pruned (ErrPruned).
func (n *Node) WaitForHeight(ctx context.Context, height uint64) (Verdict, error) {
	getVerdict := func() Verdict { return n.maskUnwrittenVerdict(n.follower.GetVerdict(height)) }
	return n.waitForVerdict(ctx, getVerdict, func() { n.RequestHeight(height) })
}

// WaitForHeader is WaitForHeight for the header with hash. Relays cannot tell a pruned header from
// one that does not exist yet, so it returns ErrPruned only if the node still holds the header.
func (n *Node) WaitForHeader(ctx context.Context, hash Hash) (Verdict, error) {
	getVerdict := func() Verdict { return n.maskUnwrittenVerdict(n.follower.GetHeaderVerdict(hash)) }
	return n.waitForVerdict(ctx, getVerdict, func() { n.RequestHeader(hash) })
}

// waitForVerdict reads the verdict after noticing a cancellation, so a final verdict always takes precedence.
// It calls getVerdict with stateMutex held.
func (n *Node) waitForVerdict(ctx context.Context, getVerdict func() Verdict, requestBlock func()) (Verdict, error) {
	requestTimer := time.NewTimer(0)
	defer requestTimer.Stop()
	for err := ctx.Err(); ; {
		n.stateMutex.Lock()
		verdict := getVerdict()
		isPruned := n.follower.IsPruned(verdict.Height) && verdict.Reason != reasonUnwritten
		if n.stepEnded == nil {
			n.stepEnded = make(chan struct{})
		}
		stepEnded := n.stepEnded
		n.stateMutex.Unlock()

		switch {
		case verdict.Status != StatusUnknown:
			return verdict, nil
		case isPruned:
			return verdict, ErrPruned
		case err != nil:
			return verdict, err
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-n.closed:
			err = ErrClosed
		case <-requestTimer.C:
			requestBlock()
			requestTimer.Reset(requestInterval)
		case <-stepEnded:
		}
	}
}
