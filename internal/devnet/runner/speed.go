package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const (
	// referenceTransferTime is the result of measureTransferTime on the machine for which scaled throttles are written.
	// See journal/overload-benchmarks.md.
	referenceTransferTime = 12 * time.Microsecond
	transferSize          = 4 << 10
	transferCount         = 20_000
	maxRunShare           = 0.99
)

// measureSlowdown sets r.slowdown if the timeline has a scaled throttle.
func (r *runner) measureSlowdown(ctx context.Context) error {
	if !slices.ContainsFunc(r.timeline.Events, func(event scenario.Event) bool { return event.IsScaled }) {
		return nil
	}
	transferTime, err := measureTransferTime(ctx)
	if err != nil {
		return fmt.Errorf("measure the machine's speed: %w", err)
	}
	r.slowdown = float64(transferTime) / float64(referenceTransferTime)
	r.console.Printf("throttles are multiplied by %.2f: a loopback transfer takes %v here, and %v on the reference machine", r.slowdown, transferTime, referenceTransferTime)
	return nil
}

// listEvents returns the events of a server, with its throttles scaled to this machine.
func (r *runner) listEvents(server scenario.Node) []scenario.Event {
	events := r.timeline.ListEvents(server)
	for index, event := range events {
		if event.IsScaled {
			events[index].RunShare = min(maxRunShare, event.RunShare*r.slowdown)
		}
	}
	return events
}

// measureTransferTime returns the median time of a write and a read on loopback, which is what a relay mostly does.
// One goroutine does both, so the time is CPU time, and the median excludes preemption.
func measureTransferTime(ctx context.Context) (time.Duration, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", plan.JoinAddress(plan.LoopbackAddress, 0))
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	sender, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	defer receiver.Close()
	buffer, durations := make([]byte, transferSize), make([]time.Duration, transferCount)
	for index := range durations {
		start := time.Now()
		_, writeErr := sender.Write(buffer)
		if writeErr == nil {
			_, err = io.ReadFull(receiver, buffer)
		}
		if err := errors.Join(writeErr, err); err != nil {
			return 0, err
		}
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	return durations[transferCount/2], nil
}
