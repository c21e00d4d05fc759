package adversary

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

// burstInterval paces the clients, which share a process with honest light
// nodes. Each still sends several times its quota.
const burstInterval = 100 * time.Millisecond

// clientBehaviors run on an open connection until it fails or ctx ends.
var clientBehaviors = map[string]func(*client, context.Context) error{
	"stop-reading":   (*client).stopReading,
	"replay":         (*client).replayRequests,
	"flood":          (*client).floodRequests,
	"upload-garbage": (*client).uploadGarbage,
}

var getOldestHeaders = &lightproto.GetHeaders{Heights: onion.HeightRange{First: 1, Last: onion.SpanLength}}

// stopReading keeps requesting samples and headers, and never reads them.
func (c *client) stopReading(ctx context.Context) (err error) {
	const circuitBurstCount = 8 // An entry throttles further circuits, and the queries behind them.
	for burstIndex := 0; err == nil && timing.Sleep(ctx, burstInterval); burstIndex++ {
		if burstIndex < circuitBurstCount {
			_, err = c.openCircuits(1)
		} else {
			err = sendMessages(c, slices.Repeat([]lightproto.Message{getOldestHeaders}, 16)...)
		}
	}
	return err
}

// replayRequests sends the same sealed requests again under new circuit IDs.
func (c *client) replayRequests(ctx context.Context) error {
	go c.discardMessages()
	opens, err := c.openCircuits(c.head + 1)
	for err == nil && timing.Sleep(ctx, burstInterval) {
		for _, open := range opens {
			open.CircuitID += uint16(len(opens))
		}
		err = sendMessages(c, opens...)
	}
	return err
}

// floodRequests sends one kind of costly request per connection, so that the
// quota of one kind does not limit the others.
func (c *client) floodRequests(ctx context.Context) (err error) {
	go c.discardMessages()
	unsigned := header.Header{
		NetworkID: c.network.ID, Epoch: c.network.Epoch, Height: c.head + 1,
		Commitment: square.Commitment{BlockLength: 1},
	}
	bursts := []func() error{c.replaceCircuits}
	for _, message := range []lightproto.Message{
		getOldestHeaders, &lightproto.Poll{}, &lightproto.Subscribe{Head: 1}, &lightproto.Offer{Header: unsigned},
	} {
		burst := slices.Repeat([]lightproto.Message{message}, 128)
		bursts = append(bursts, func() error { return sendMessages(c, burst...) })
	}
	for sendBurst := bursts[rand.IntN(len(bursts))]; err == nil && timing.Sleep(ctx, burstInterval); {
		err = sendBurst()
	}
	return err
}

// replaceCircuits closes the previous circuits, which frees this client's quota
// but not the middles' and exits' state, and subscribes to the oldest heights again.
func (c *client) replaceCircuits() error {
	closes := make([]*lightproto.Close, burstCircuitCount)
	for index := range closes {
		closes[index] = &lightproto.Close{CircuitID: c.lastCircuitID - uint16(index)}
	}
	if _, err := c.openCircuits(1); err != nil {
		return err
	}
	return sendMessages(c, closes...)
}
