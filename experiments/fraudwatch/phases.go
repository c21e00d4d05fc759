//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// listPhases returns the relay's share of each event. When a third of the relays fail, each
// survivor gains half of its load.
func (e *experiment) listPhases() []phase {
	subscriberCount := e.linkCount / relaysPerNode
	if e.design.probe == probeNone {
		// A burst causes no message, so it has no phase.
		return []phase{
			{"start", func(ctx context.Context) error { return e.openLinks(ctx, e.linkCount, 0) }},
			{"steady", e.sendPolls},
			{"garbage-collection", e.collectGarbage},
			{"notice", e.pushNotice},
			{"sleep", func(context.Context) error { return e.closeLinks(e.linkCount / 3) }},
			{"wake-up", func(ctx context.Context) error { return e.openLinks(ctx, e.linkCount/3, 0) }},
			{"failover", func(ctx context.Context) error { return e.sendRequests(ctx, subscriberCount/2, 0) }},
			{"replacement", func(ctx context.Context) error { return e.openLinks(ctx, e.linkCount/2, e.duration) }},
			{"refusal", e.dialRefusingRelay},
		}
	}
	return []phase{
		{"start", func(ctx context.Context) error { return e.openLinks(ctx, subscriberCount, 0) }},
		{"steady", e.pushBeacons},
		{"garbage-collection", e.collectGarbage},
		{"burst", func(ctx context.Context) error { return e.sendProbes(ctx, e.linkCount) }},
		{"notice", e.pushNotice},
		{"concealed-notice", func(ctx context.Context) error {
			return errors.Join(e.pushNotice(ctx), e.sendProbes(ctx, e.linkCount/3))
		}},
		{"sleep", func(context.Context) error { return e.closeLinks(subscriberCount / 3) }},
		{"wake-up", func(ctx context.Context) error { return e.openLinks(ctx, subscriberCount/3, 0) }},
		{"failover", func(ctx context.Context) error { return e.openLinks(ctx, subscriberCount/2, 0) }},
	}
}

func (e *experiment) openLinks(ctx context.Context, count int, duration time.Duration) error {
	opened := make([]lightlink.Conn, count)
	err := runOperations(ctx, count, duration, func(index int) (err error) {
		opened[index], err = e.client.openLink(ctx)
		return err
	})
	e.links = append(e.links, opened...)
	return err
}

// closeLinks returns once the relay has closed its ends.
func (e *experiment) closeLinks(count int) error {
	for _, conn := range e.links[:count] {
		_ = conn.Close()
	}
	e.links = e.links[count:]
	for startTime := time.Now(); time.Since(startTime) < replyTimeout; time.Sleep(20 * time.Millisecond) {
		current, err := e.relay.sendCommand(command{})
		if err != nil || current.LinkCount == len(e.links) {
			return err
		}
	}
	return fmt.Errorf("the relay did not close %d links within %v", count, replyTimeout)
}

func (e *experiment) sendRequests(ctx context.Context, count int, duration time.Duration) error {
	return runOperations(ctx, count, duration, func(index int) error { return exchangeRequest(e.links[index]) })
}

func (e *experiment) sendPolls(ctx context.Context) error {
	const linkInterval = relaysPerNode * pollInterval
	for remaining := e.duration; remaining > 0; remaining -= linkInterval {
		duration := min(remaining, linkInterval)
		pollCount := len(e.links) * int(duration) / int(linkInterval)
		if err := e.sendRequests(ctx, pollCount, duration); err != nil {
			return err
		}
	}
	return nil
}

func (e *experiment) pushBeacons(ctx context.Context) error {
	for remaining := e.duration; remaining > 0; remaining -= beaconInterval {
		nextRound := time.After(min(remaining, beaconInterval))
		if err := e.broadcastMessage(ctx, beaconSize); err != nil {
			return err
		}
		<-nextRound
	}
	return nil
}

func (e *experiment) pushNotice(ctx context.Context) error {
	return e.broadcastMessage(ctx, noticeSize)
}

func (e *experiment) broadcastMessage(ctx context.Context, size int) error {
	if _, err := e.relay.sendCommand(command{BroadcastSize: size}); err != nil {
		return err
	}
	return runOperations(ctx, len(e.links), 0, func(index int) error { return expectMessage(e.links[index], size) })
}

func (e *experiment) sendProbes(ctx context.Context, count int) error {
	return runOperations(ctx, count, 0, func(int) error { return e.client.probeStatus(ctx, e.design.probe) })
}

func (e *experiment) collectGarbage(context.Context) error {
	_, err := e.relay.sendCommand(command{CollectsGarbage: true})
	return err
}

func (e *experiment) dialRefusingRelay(ctx context.Context) error {
	if _, err := e.relay.sendCommand(command{IsRefusing: true}); err != nil {
		return err
	}
	return runOperations(ctx, e.linkCount, 0, func(int) error { return e.client.expectRefusal(ctx) })
}
