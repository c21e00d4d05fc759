package relay

import (
	"context"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

// task runs until its context ends.
type task = func(context.Context) error

// signal is a level-triggered wake-up for one receiver.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	timing.SendSignal(s)
}

// wait returns false if ctx ends first.
func (s signal) wait(ctx context.Context) bool { return timing.WaitForSignal(ctx, s) }

// newTask adapts a function that cannot fail.
func newTask(run func(context.Context)) task {
	return func(ctx context.Context) error {
		run(ctx)
		return nil
	}
}

// repeatTask calls action after every interval.
func repeatTask(interval time.Duration, action func()) task {
	return func(ctx context.Context) error {
		timing.RunPeriodically(ctx, interval, action)
		return nil
	}
}

// batchTask calls flush one delay after trigger is notified, so that work arriving meanwhile joins the batch.
func batchTask(trigger signal, delay time.Duration, flush func()) task {
	return func(ctx context.Context) error {
		for trigger.wait(ctx) && timing.Sleep(ctx, delay) {
			flush()
		}
		return nil
	}
}

// alignedTask is batchTask at wall-clock multiples of interval, so that one wake-up of a peer receives the frames of many relays.
func alignedTask(trigger signal, interval time.Duration, flush func()) task {
	return func(ctx context.Context) error {
		for trigger.wait(ctx) && timing.Sleep(ctx, timing.AlignDelay(time.Now(), interval, interval)) {
			flush()
		}
		return nil
	}
}
