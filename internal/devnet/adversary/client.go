package adversary

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

const reconnectDelay = 500 * time.Millisecond

// client is a misbehaving light node with one connection at a time.
type client struct {
	network *roster.Network
	// geometries holds the announced blocks. It outlives connections.
	geometries map[header.Hash]square.Geometry

	conn          lightlink.Conn
	entryIndex    int
	head          uint64
	lastCircuitID uint16
}

// RunClient runs the behavior of a malicious light node of a validated
// timeline. It reconnects to a random relay after every error, until ctx ends.
func RunClient(ctx context.Context, timeline *scenario.Timeline, network *roster.Network, lightIndex int, dial lightlink.DialFunc) {
	runBehavior := clientBehaviors[findBehavior(timeline, scenario.Node{Role: scenario.RoleLight, Index: lightIndex})]
	geometries := map[header.Hash]square.Geometry{}
	for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, reconnectDelay) {
		entryIndex := rand.IntN(len(network.Relays))
		conn, err := lightlink.Dial(ctx, network, entryIndex, dial)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		c := &client{network: network, geometries: geometries, conn: conn, entryIndex: entryIndex}
		if _, err := waitForMessage[*lightproto.Hello](c); err == nil {
			_ = runBehavior(c, ctx) // The relay is expected to close the connection.
		}
		stop()
		_ = conn.Close()
	}
}

// waitForMessage returns the next messages of type M, and tracks the announced headers.
func waitForMessage[M lightproto.Message](c *client) (matches []M, err error) {
	for len(matches) == 0 && err == nil {
		var data []byte
		if data, err = c.conn.Read(); err != nil {
			break
		}
		err = lightproto.Decode(data, func(message lightproto.Message) error {
			switch typed := message.(type) {
			case *lightproto.Hello:
				c.head = typed.Head
			case *lightproto.Announcement:
				c.geometries[typed.Header.Hash()] = typed.Header.Commitment.Geometry()
			}
			if match, isMatch := message.(M); isMatch {
				matches = append(matches, match)
			}
			return nil
		})
	}
	return matches, err
}

// sealCircuits returns a valid request for each shard, for a whole span from firstHeight.
func (c *client) sealCircuits(firstHeight uint64) []*lightproto.Open {
	opens := make([]*lightproto.Open, square.ShardCount)
	for shardIndex := range opens {
		request := onion.Request{
			Path:         c.drawPath(),
			Subscription: onion.Subscription{ShardIndex: shardIndex, Seed: onion.Seed(generateBytes(len(onion.Seed{})))},
			Heights:      onion.HeightRange{First: firstHeight, Last: firstHeight + onion.SpanLength - 1},
			IssueHeight:  c.head,
		}
		sealed := onion.SealRequests(c.network, []onion.Request{request})[0]
		c.lastCircuitID++
		opens[shardIndex] = &lightproto.Open{Route: lightproto.Route{CircuitID: c.lastCircuitID, MiddleIndex: request.Middle, Heights: request.Heights}, Layer: sealed.Layer}
	}
	return opens
}

func (c *client) drawPath() onion.Path {
	relayCount := len(c.network.Relays)
	offsets := rand.Perm(relayCount - 1)
	return onion.Path{Entry: c.entryIndex, Middle: (c.entryIndex + 1 + offsets[0]) % relayCount, Exit: (c.entryIndex + 1 + offsets[1]) % relayCount}
}

func sendMessages[M lightproto.Message](c *client, messages ...M) error {
	return c.conn.Write(encodeMessages(messages...))
}

func encodeMessages[M lightproto.Message](messages ...M) (data []byte) {
	for _, message := range messages {
		data = lightproto.Append(data, message)
	}
	return data
}

// openCircuits seals and sends one request for each shard.
func (c *client) openCircuits(firstHeight uint64) ([]*lightproto.Open, error) {
	opens := c.sealCircuits(firstHeight)
	return opens, sendMessages(c, opens...)
}

// discardMessages reads until the connection closes.
func (c *client) discardMessages() {
	for {
		if _, err := c.conn.Read(); err != nil {
			return
		}
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = cryptorand.Read(data) // crypto/rand.Read never returns an error.
	return data
}
