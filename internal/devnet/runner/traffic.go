package runner

import (
	"context"
	"fmt"
	"os"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/process"
	"github.com/baltra/dasnet/internal/server/service"
)

// traceCursor identifies the last recorded event of a server's trace.
type traceCursor struct {
	pid      int
	sequence uint64
}

// recordTrace copies the new events of a server's trace to the history. After a failure, the next call copies them.
func (n *node) recordTrace(ctx context.Context, sampled *process.Process) {
	if n.traceCursor.pid != sampled.PID() {
		n.traceCursor = traceCursor{pid: sampled.PID()}
	}
	events, err := fetchJSON[[]service.TraceEvent](ctx, n.HTTP, fmt.Sprintf("%s?after=%d", service.TraceRoute, n.traceCursor.sequence))
	if err != nil || n.current.Load() != sampled {
		return
	}
	for _, event := range events {
		n.traceCursor.sequence = event.Sequence
		if at := history.FromTime(event.Time); event.Stage != "" {
			n.runner.recorder.Record(history.Hop{Time: at, Node: n.Node, Stage: event.Stage, Height: event.Height})
		} else if n.Role == history.RoleRelay {
			n.runner.recorder.Record(history.PeerWriteSample{
				Time: at, Node: n.Node, PID: sampled.PID(), WriteCount: int64(event.RelayWriteCount), LinkCount: event.RelayLinkCount,
			})
		}
	}
}

// recordPackets takes seconds on a machine with a million sockets, so it runs only before and
// after the load. Like recordMachineUsage, it records nothing unless the platform is Linux.
func (r *runner) recordPackets() {
	sockets, err := process.ReadSocketPackets()
	if err != nil {
		return
	}
	forEach(r.listNodes(), maxConcurrentRequests, func(n *node) {
		if running := n.current.Load(); running != nil {
			if count, err := running.CountSentPackets(sockets); err == nil {
				r.recorder.Record(history.ResourceSample{Node: n.Node, PID: running.PID(), SentPacketCount: count})
			}
		}
	})
}

func (r *runner) recordMachineUsage() {
	var children []*process.Process
	for _, n := range r.listNodes() {
		if running := n.current.Load(); running != nil {
			children = append(children, running)
		}
	}
	if usage, err := process.ReadMachineUsage(children); err == nil {
		r.recorder.Record(history.MachineSample{
			Host: r.HostName, PID: os.Getpid(), CoreCount: usage.CoreCount,
			IdleSeconds: usage.IdleSeconds, StealSeconds: usage.StealSeconds, DevnetSeconds: usage.OwnSeconds,
		})
	}
}
