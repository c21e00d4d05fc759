package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/connections"
)

func TestLongRoundTripDoesNotCountAsCongestion(t *testing.T) {
	const missedCount, roundTrip, step = 200, 1600 * time.Millisecond, 100 * time.Millisecond
	type delayedMessage struct {
		connection *connections.Connection
		data       []byte
		arrivesAt  time.Time
	}
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	var messages []delayedMessage
	for relayIndex, relay := range s.relays {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			messages = append(messages, delayedMessage{s.connections.Find(relayIndex), lightproto.Append(nil, message), s.clock.Add(roundTrip)})
			return nil
		}
	}
	s.restartAfterMissing(missedCount)
	for range 45 * time.Second / step {
		s.advanceClock(step)
		for ; len(messages) > 0 && !s.clock.Before(messages[0].arrivesAt); messages = messages[1:] {
			if c := messages[0].connection; c != nil && s.connections.Find(c.RelayIndex) == c {
				s.HandleData(s.clock, c.RelayIndex, messages[0].data)
			}
		}
	}
	s.requireAvailableThrough(1 + missedCount)
}
