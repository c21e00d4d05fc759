package light

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/sampler/follower"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

const (
	// warningInterval is the shortest time between two log entries about the same kind of failure.
	warningInterval = time.Minute
	// minWarningFailureCount keeps a single unreachable relay out of the log.
	minWarningFailureCount = 3
)

// NodeStatus describes a node's progress, connections and traffic.
type NodeStatus struct {
	// Head is the highest certified height that the node knows.
	Head uint64 `json:"head"`
	// FirstHeight is the height from which the node follows every block, or 0 before it has followed any.
	// It moves past a height that ends the run of available blocks, once all connected relays report that it has no certificate.
	FirstHeight uint64 `json:"first_height"`
	// AvailableThrough is the end of the run of available blocks that starts at FirstHeight.
	// It says nothing about lower heights, and is below FirstHeight if there is no such run.
	AvailableThrough uint64 `json:"available_through"`
	// Backlog is the number of followed heights that await a verdict.
	Backlog int `json:"backlog"`
	// Connected reports whether a relay carries the node's circuits.
	Connected bool `json:"connected"`
	// Connections is the number of relays from which the node would learn of a fraud proof.
	Connections int `json:"connections"`
	// Subscribed reports whether all circuits for the next block are confirmed.
	Subscribed bool `json:"subscribed"`
	// OnDemand reports whether the node samples only requested blocks.
	OnDemand bool `json:"on_demand"`
	// BudgetSpent reports whether the node does the same until its monthly budget admits the next session.
	BudgetSpent bool `json:"budget_spent"`
	// DownloadBytes and UploadBytes count the traffic since Start at the socket, without TCP and IP
	// headers. In a browser they count WebSocket messages, without their framing, HTTP and TLS.
	DownloadBytes uint64 `json:"download_bytes"`
	UploadBytes   uint64 `json:"upload_bytes"`
	// Error says why the node cannot use its store or reach a relay. It is empty once the cause has ended.
	// It starts with "update required" if most relays have a newer protocol version, or if the node needs a newer network file.
	Error string `json:"error"`
	// Epoch is the version of the roster under which the node expects the next block.
	Epoch uint32 `json:"epoch"`
}

// failureLog holds the causes that NodeStatus.Error reports, and when each may next be logged.
type failureLog struct {
	storeError     error
	storeWarningAt time.Time

	// linkError concerns a relay of linkEpoch.
	linkError        error
	linkEpoch        uint32
	linkFailureCount int // Since the node was last connected.
	linkWarningAt    time.Time
}

// GetStatus returns the node's current status.
func (n *Node) GetStatus() NodeStatus {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	progress := n.follower.GetProgress()
	status := NodeStatus{
		Epoch:            progress.Epoch,
		Head:             progress.Head,
		FirstHeight:      progress.FirstHeight,
		AvailableThrough: progress.AvailableThrough,
		Backlog:          progress.Backlog,
		Connected:        progress.Connected,
		Connections:      progress.Connections,
		Subscribed:       progress.Subscribed,
		OnDemand:         n.isOnDemand,
		BudgetSpent:      n.isBudgetSpent,
	}
	n.maskUnwrittenHeights(&status)
	if errors.Is(n.failures.storeError, errWriteStalled) { // The node reads from no connection.
		status.Connected, status.Connections, status.Subscribed = false, 0, false
	}
	status.DownloadBytes, status.UploadBytes = n.dialer.GetTraffic()
	if err := n.follower.GetChainError(); err != nil && n.failures.storeError == nil {
		status.Error = err.Error()
	} else if progress.IsRefused && n.failures.storeError == nil {
		status.Error = sampler.ReasonRelaysFull
	} else if err := cmp.Or(n.failures.storeError, n.failures.linkError); err != nil {
		status.Error = err.Error()
	} else if progress.IsUnanswered {
		status.Error = "the relays do not answer; the network may be down"
	} else if err := n.follower.GetReadError(); err != nil {
		status.Error = err.Error()
	}
	return status
}

func isMismatch(err error) bool {
	_, found := errors.AsType[*lightlink.MismatchError](err)
	return found
}

// recordLinkFailure prefers a required update, and then a mismatch, to other causes, because only the user
// can resolve them. It requires stateMutex.
func (n *Node) recordLinkFailure(now time.Time, relay follower.Relay, err error) {
	failures := &n.failures
	isOutdated := errors.Is(err, lightlink.ErrUpdateRequired)
	if isOutdated {
		n.follower.HandleUpdateRequired(relay)
	}
	if errors.Is(failures.linkError, lightlink.ErrUpdateRequired) || relay.Epoch != n.follower.GetCurrentEpoch() {
		return
	}
	failures.linkEpoch = relay.Epoch
	if isOutdated {
		failures.linkError = err
		n.config.Logger.Error("update required: most relays refuse this version of the light node", "error", err)
		return
	}
	if n.epochs.mayLackAllRelays(failures.linkFailureCount) {
		err = fmt.Errorf("%w; if every relay of epoch %d has been replaced, the node needs a newer network file", err, relay.Epoch)
	}
	if isMismatch(err) || !isMismatch(failures.linkError) {
		failures.linkError = err
	}
	if n.follower.GetProgress().Connections > 0 { // A failover is under way.
		return
	}
	failures.linkFailureCount++
	if failures.linkFailureCount >= minWarningFailureCount && !now.Before(failures.linkWarningAt) {
		failures.linkWarningAt = now.Add(warningInterval)
		n.config.Logger.Warn("not connected to any relay",
			"failure_count", failures.linkFailureCount, "error", failures.linkError)
	}
}

// clearResolvedFailure forgets link failures once the node is connected or needs no connection. It requires stateMutex.
func (n *Node) clearResolvedFailure() {
	if n.failures.linkError != nil && (n.follower.IsIdle() || n.follower.GetCurrentEpoch() != n.failures.linkEpoch || n.follower.GetProgress().Connected) {
		n.failures.linkError = nil
		n.failures.linkFailureCount = 0
	}
}

// recordStoreResult takes the result of the latest store operation, which is nil after a success.
func (n *Node) recordStoreResult(err error) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.failures.storeError = err
	if err != nil && !time.Now().Before(n.failures.storeWarningAt) {
		n.failures.storeWarningAt = time.Now().Add(warningInterval)
		n.config.Logger.Error("cannot update the store", "error", err)
	}
}
