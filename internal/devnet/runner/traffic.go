package runner

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/process"
	"github.com/baltra/dasnet/internal/server/service"
)

// traceCursor identifies the last recorded event of a server's trace.
type traceCursor struct {
	mutex    sync.Mutex
	pid      int
	sequence uint64
	traffic  history.SeriesBuilder
}

// recordTrace copies the new events of a server's trace to the history. After a failure, the next call copies them.
func (n *node) recordTrace(ctx context.Context, sampled *process.Process) {
	cursor := &n.trace
	cursor.mutex.Lock()
	defer cursor.mutex.Unlock()
	if cursor.pid != sampled.PID() {
		cursor.pid, cursor.sequence, cursor.traffic = sampled.PID(), 0, history.SeriesBuilder{}
	}
	events, err := fetchJSON[[]service.TraceEvent](ctx, n.HTTP, fmt.Sprintf("%s?after=%d", service.TraceRoute, cursor.sequence))
	if err != nil || n.current.Load() != sampled {
		return
	}
	for _, event := range events {
		cursor.sequence = event.Sequence
		at := history.FromTime(event.Time)
		if event.Stage != "" {
			n.runner.recorder.Record(history.Hop{Time: at, Node: n.Node, Stage: event.Stage, Height: event.Height})
			continue
		}
		totals := make(map[string]int64, len(event.Traffic))
		for name, total := range event.Traffic {
			totals[name] = int64(total)
		}
		cursor.traffic.AddReading(at, totals)
		if n.Role == history.RoleRelay {
			n.runner.recorder.Record(history.PeerWriteSample{
				Time: at, Node: n.Node, PID: sampled.PID(), WriteCount: int64(event.RelayWriteCount), LinkCount: event.RelayLinkCount,
			})
		}
	}
	if cursor.traffic.Len() > 0 {
		start, samples := cursor.traffic.TakeSamples()
		n.runner.recorder.Record(history.TrafficSeries{Time: start, Node: n.Node, Samples: samples})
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
