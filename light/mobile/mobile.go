// Package mobile wraps package light in the types that gomobile can bind to
// Java and Objective-C. docs/wallets.md describes how to build and use it.
//
// An app has these duties:
//
//   - Call [Node.Pause] when it enters the background, because iOS terminates a suspended app that holds a file lock.
//     Call [Node.Resume] when it returns, after [Node.SkipBacklog] if the missed blocks do not matter.
//   - Call [Node.NotifyNetworkChange] from NetworkCallback.onAvailable on Android, and from NWPathMonitor on iOS.
//   - Exclude Config.DataDirectory from backups, with getNoBackupFilesDir on Android and isExcludedFromBackup on iOS.
//     A backup exposes the node's secret, and a restored copy makes two devices sample the same cells.
package mobile

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/baltra/dasnet/light"
)

// The values of Verdict.Status. Act only on StatusAvailable.
const (
	StatusUnknown   = "unknown"
	StatusAvailable = "available"
	StatusRejected  = "rejected"
)

// Verdict is the answer about one block.
type Verdict struct {
	Height int64
	// HeaderHash has 64 hexadecimal digits, or is empty if the node knows no header.
	HeaderHash string
	Status     string
	Reason     string
	// Evidence is "fraud_proof" or "rejection_certificate" if Status is StatusRejected, and otherwise empty.
	Evidence string
	// Pruned is set by a wait that ended because the block is past the network's retention.
	Pruned bool
}

// NodeStatus is light.NodeStatus with signed numbers.
type NodeStatus struct {
	Head, FirstHeight, AvailableThrough, Epoch   int64
	Backlog, Connections                         int
	Connected, Subscribed, OnDemand, BudgetSpent bool
	DownloadBytes, UploadBytes                   int64
	Error                                        string
}

// VerdictListener is implemented by the app.
type VerdictListener interface {
	// OnVerdict runs on a background thread, and sampling waits for it. It must
	// not call Pause, Resume, NotifyNetworkChange, Close or a Wait method.
	OnVerdict(verdict *Verdict)
}

// Config holds the parameters of a Node.
type Config struct {
	// Network is the text of a network file.
	Network string
	// DataDirectory is private to one node of the app. It is created if absent. Exclude it from backups.
	DataDirectory string
	// RetentionMillis is light.Config.Retention; 0 selects its default.
	RetentionMillis int64
	// TrustPeriodMillis and NetworkCheckedAtMillis, a Unix time, are those of light.Config; 0 selects their defaults.
	TrustPeriodMillis, NetworkCheckedAtMillis int64
	// OnDemand and SkipBacklog are those of light.Config.
	OnDemand, SkipBacklog bool
	// MonthlyBudget is light.Config.MonthlyBudget, in bytes.
	MonthlyBudget int64
	// Listener is optional.
	Listener VerdictListener
}

// Node is a running light node. Its methods may be called from any thread.
type Node struct {
	node  *light.Node
	store *light.DirectoryStore
}

// Start validates the network file and starts a node. Call it off the UI thread.
func Start(config *Config) (*Node, error) {
	lightConfig, err := convertConfig(config)
	if err != nil {
		return nil, err
	}
	store, err := light.OpenDirectoryStore(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	lightConfig.Store = store
	node, err := light.Start(lightConfig)
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &Node{node, store}, nil
}

func convertConfig(config *Config) (converted light.Config, err error) {
	if config == nil || config.DataDirectory == "" {
		return converted, errors.New("config with a DataDirectory is required")
	}
	if converted.Network, err = light.ParseNetwork([]byte(config.Network)); err != nil {
		return converted, fmt.Errorf("network file: %w", err)
	}
	if listener := config.Listener; listener != nil {
		converted.OnVerdict = func(verdict light.Verdict) { listener.OnVerdict(convertVerdict(verdict)) }
	}
	converted.Retention = convertMillis(config.RetentionMillis)
	if converted.TrustPeriod = convertMillis(config.TrustPeriodMillis); config.NetworkCheckedAtMillis != 0 {
		converted.NetworkCheckedAt = time.UnixMilli(config.NetworkCheckedAtMillis)
	}
	converted.MonthlyBudget = config.MonthlyBudget
	converted.OnDemand = config.OnDemand
	converted.SkipBacklog = config.SkipBacklog
	return converted, nil
}

// GetVerdict returns the current verdict at height.
func (n *Node) GetVerdict(height int64) (*Verdict, error) { return n.WaitForHeight(height, 0) }

// GetHeaderVerdict returns the current verdict on the header with headerHash.
func (n *Node) GetHeaderVerdict(headerHash string) (*Verdict, error) {
	return n.WaitForHeader(headerHash, 0)
}

// WaitForHeight samples the block at height, and blocks until its verdict is available or rejected.
// After timeoutMillis or Close, and for a pruned block, it returns the unknown verdict and no error,
// because the bindings would discard the verdict's reason beside an error. A timeout of 0 samples nothing.
func (n *Node) WaitForHeight(height, timeoutMillis int64) (*Verdict, error) {
	if height < 0 {
		return nil, fmt.Errorf("height %d is negative", height)
	}
	return waitForVerdict(n.node.WaitForHeight, uint64(height), timeoutMillis), nil
}

// WaitForHeader is WaitForHeight for the header with headerHash.
func (n *Node) WaitForHeader(headerHash string, timeoutMillis int64) (*Verdict, error) {
	hash, err := light.ParseHash(headerHash)
	if err != nil {
		return nil, err
	}
	return waitForVerdict(n.node.WaitForHeader, hash, timeoutMillis), nil
}

// GetStatus returns the node's progress.
func (n *Node) GetStatus() *NodeStatus {
	status := n.node.GetStatus()
	return &NodeStatus{
		Epoch:            int64(status.Epoch),
		Head:             int64(status.Head),
		FirstHeight:      int64(status.FirstHeight),
		AvailableThrough: int64(status.AvailableThrough),
		Backlog:          status.Backlog,
		Connections:      status.Connections,
		Connected:        status.Connected,
		Subscribed:       status.Subscribed,
		OnDemand:         status.OnDemand,
		BudgetSpent:      status.BudgetSpent,
		DownloadBytes:    int64(status.DownloadBytes),
		UploadBytes:      int64(status.UploadBytes),
		Error:            status.Error,
	}
}

// SetOnDemand selects whether the node samples only the blocks that the app waits for. Use it on a metered link.
func (n *Node) SetOnDemand(isOnDemand bool) { n.node.SetOnDemand(isOnDemand) }

// SetMonthlyBudget replaces Config.MonthlyBudget, for example when the link becomes metered.
func (n *Node) SetMonthlyBudget(bytesPerMonth int64) error {
	return n.node.SetMonthlyBudget(bytesPerMonth)
}

// SkipBacklog leaves the blocks that the node missed unknown. Call it before Resume to download none of them.
func (n *Node) SkipBacklog() { n.node.SkipBacklog() }

// Pause closes the node's connections and releases its file lock. Call it when the app enters the background.
func (n *Node) Pause() { n.node.Pause() }

// Resume reverts Pause. The node samples the newest block first, then those that it missed.
func (n *Node) Resume() { n.node.Resume() }

// NotifyNetworkChange makes the node reconnect at once. Call it when the device's network returns or changes.
func (n *Node) NotifyNetworkChange() { n.node.NotifyNetworkChange() }

// Close stops the node and releases its data directory. It is idempotent.
func (n *Node) Close() {
	n.node.Close()
	_ = n.store.Close() // Every write is already durable.
}

func waitForVerdict[Key any](
	wait func(context.Context, Key) (light.Verdict, error), key Key, timeoutMillis int64,
) *Verdict {
	ctx, cancel := context.WithTimeout(context.Background(), convertMillis(timeoutMillis))
	defer cancel()
	verdict, err := wait(ctx, key)
	converted := convertVerdict(verdict)
	converted.Pruned = errors.Is(err, light.ErrPruned)
	return converted
}

// convertMillis saturates, so that Long.MAX_VALUE means no limit.
func convertMillis(millis int64) time.Duration {
	const maxMillis = math.MaxInt64 / int64(time.Millisecond)
	return time.Duration(max(-maxMillis, min(millis, maxMillis))) * time.Millisecond
}

func convertVerdict(verdict light.Verdict) *Verdict {
	converted := &Verdict{Height: int64(verdict.Height), Status: verdict.Status.String(), Reason: verdict.Reason}
	converted.Evidence = string(verdict.Evidence)
	if verdict.HeaderHash != (light.Hash{}) {
		converted.HeaderHash = verdict.HeaderHash.String()
	}
	return converted
}
