//go:build js

// Command wasm exposes package light to the worker in ../src/worker.ts.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync/atomic"
	"syscall/js"
	"time"

	"github.com/baltra/dasnet/light"
)

func main() {
	var b binding
	js.Global().Set("callLightNode", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		method, parameter := arguments[0].String(), arguments[1]
		signal := js.Global().Get("AbortController").New().Get("signal")
		if len(arguments) > 2 {
			signal = arguments[2]
		}
		return newPromise(signal, func(ctx context.Context) (any, error) {
			return b.callMethod(ctx, method, parameter)
		})
	}))
	select {}
}

// binding holds the node of this worker. The page calls "start" first, and once.
type binding struct {
	node     *light.Node
	isPaused atomic.Bool
}

// callMethod implements the interface Methods of ../src/messages.ts.
func (b *binding) callMethod(ctx context.Context, method string, parameter js.Value) (result any, err error) {
	switch method {
	case "start":
		b.node, err = startNode(parameter)
	case "getVerdict":
		result = convertVerdict(b.node.GetVerdict(uint64(parameter.Int())))
	case "getHeaderVerdict":
		hash, err := light.ParseHash(parameter.String())
		return convertVerdict(b.node.GetHeaderVerdict(hash)), err
	case "waitForHeight":
		return convertWaitResult(b.node.WaitForHeight(ctx, uint64(parameter.Int())))
	case "waitForHeader":
		hash, err := light.ParseHash(parameter.String())
		if err != nil {
			return nil, err
		}
		return convertWaitResult(b.node.WaitForHeader(ctx, hash))
	case "readRange":
		return b.readRange(ctx, parameter)
	case "readCommitment":
		return b.readCommitment(ctx, parameter)
	case "listVerdicts":
		result = convertVerdicts(b.node.ListVerdicts())
	case "getStatus":
		result = convertStatus(b.node.GetStatus(), b.isPaused.Load())
	case "setPaused":
		b.setPaused(parameter.Bool())
	case "setOnDemand":
		b.node.SetOnDemand(parameter.Bool())
	case "skipBacklog":
		b.node.SkipBacklog()
	case "notifyNetworkChange":
		b.node.NotifyNetworkChange()
	case "close":
		b.node.Close()
	default:
		err = fmt.Errorf("unknown method %q", method)
	}
	return result, err
}

func (b *binding) setPaused(isPaused bool) {
	if isPaused {
		b.node.Pause()
	} else {
		b.node.Resume()
	}
	b.isPaused.Store(isPaused)
}

// startNode returns a paused node, because every tab that shares it may be paused.
func startNode(parameters js.Value) (*light.Node, error) {
	store := newBrowserStore(parameters.Get("store"))
	network, err := parseNetwork(store, []byte(parameters.Get("network").String()))
	if err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	var checkedAt time.Time
	if sinceUnixEpoch := getDuration(parameters, "networkCheckedAtMs"); sinceUnixEpoch > 0 {
		checkedAt = time.Unix(0, 0).Add(sinceUnixEpoch)
	}
	var monthlyBudget int64
	if value := parameters.Get("monthlyBudget"); value.Truthy() {
		monthlyBudget = int64(value.Int())
	}
	node, err := light.Start(light.Config{
		MonthlyBudget: monthlyBudget,
		Network:       network, Store: store, Retention: getDuration(parameters, "retentionMs"),
		TrustPeriod: getDuration(parameters, "trustPeriodMs"), NetworkCheckedAt: checkedAt,
		OnDemand:  parameters.Get("isOnDemand").Bool(),
		Logger:    slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
		OnVerdict: func(verdict light.Verdict) { parameters.Call("onVerdict", convertVerdict(verdict)) },
	})
	if err == nil {
		node.Pause()
	}
	return node, err
}

// getDuration returns the milliseconds in a field of parameters, or 0 if it is absent. It saturates.
func getDuration(parameters js.Value, name string) time.Duration {
	if value := parameters.Get(name); value.Truthy() {
		return time.Duration(min(int64(value.Int()), math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
	}
	return 0
}

func convertVerdict(verdict light.Verdict) map[string]any {
	var headerHash any
	if verdict.HeaderHash != (light.Hash{}) {
		headerHash = verdict.HeaderHash.String()
	}
	converted := map[string]any{
		"height": verdict.Height, "headerHash": headerHash, "status": verdict.Status.String(), "reason": verdict.Reason,
	}
	if verdict.Evidence != "" {
		converted["evidence"] = string(verdict.Evidence)
	}
	return converted
}

func convertVerdicts(verdicts []light.Verdict) []any {
	converted := make([]any, len(verdicts))
	for index, verdict := range verdicts {
		converted[index] = convertVerdict(verdict)
	}
	return converted
}

// convertWaitResult returns the verdict on a pruned block, from which the page creates a PrunedError.
func convertWaitResult(verdict light.Verdict, err error) (any, error) {
	if errors.Is(err, light.ErrPruned) {
		err = nil
	}
	return convertVerdict(verdict), err
}

func convertStatus(status light.NodeStatus, isPaused bool) map[string]any {
	return map[string]any{
		"head": status.Head, "firstHeight": status.FirstHeight, "availableThrough": status.AvailableThrough,
		"backlog": status.Backlog, "connected": status.Connected, "subscribed": status.Subscribed,
		"connections": status.Connections, "onDemand": status.OnDemand, "error": status.Error,
		"downloadBytes": status.DownloadBytes, "uploadBytes": status.UploadBytes, "paused": isPaused,
		"budgetSpent": status.BudgetSpent, "epoch": status.Epoch,
	}
}
