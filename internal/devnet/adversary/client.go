package adversary

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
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

const (
	reconnectDelay = 500 * time.Millisecond
	// burstCircuitCount circuits are opened at a time.
	burstCircuitCount = 4 * onion.ClassCount
)

// client is a misbehaving light node with one connection at a time.
type client struct {
	network *roster.Network
	// geometries holds the announced blocks. It outlives connections.
	geometries map[header.Hash]square.Geometry

	conn          lightlink.Conn
	entryIndex    int
	head          uint64
	incarnations  []onion.Incarnation
	lastCircuitID uint16
}

// RunClient runs the behavior of a malicious light node of a validated
// timeline. It reconnects to a random relay after every error, until ctx ends.
func RunClient(
	ctx context.Context, timeline *scenario.Timeline, network *roster.Network, lightIndex int, dial lightlink.DialFunc,
) {
	group := findActiveGroup(timeline, scenario.Node{Role: scenario.RoleLight, Index: lightIndex})
	runBehavior := clientBehaviors[group.Behavior]
	geometries := map[header.Hash]square.Geometry{}
	for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, reconnectDelay) {
		entryIndex := rand.IntN(len(network.Relays))
		conn, err := lightlink.Dial(ctx, network, entryIndex, dial)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		c := &client{network: network, geometries: geometries, conn: conn, entryIndex: entryIndex}
		if c.subscribe() == nil {
			_ = runBehavior(c, ctx) // The relay is expected to close the connection.
		}
		stop()
		_ = conn.Close()
	}
}

// subscribe returns once the relay has become the client's entry.
func (c *client) subscribe() error {
	if err := sendMessages(c, &lightproto.Subscribe{}); err != nil {
		return err
	}
	_, err := waitForMessage[*lightproto.Hints](c)
	return err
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
			case *lightproto.Status:
				c.head = typed.Head
			case *lightproto.Hints:
				c.incarnations = typed.Incarnations
			case *lightproto.Refusal:
				return errors.New("the relay refused the subscription")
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

// sealCircuits returns burstCircuitCount valid requests, for a whole span from firstHeight.
func (c *client) sealCircuits(firstHeight uint64) []*lightproto.Open {
	heights := onion.HeightRange{First: firstHeight, Last: firstHeight + onion.SpanLength - 1}
	generateSeed := func(onion.Class, uint64) onion.Seed { return onion.Seed(generateBytes(len(onion.Seed{}))) }
	opens := make([]*lightproto.Open, burstCircuitCount)
	for index := range opens {
		path := c.drawPath()
		request := onion.Request{
			Path:         path,
			Subscription: onion.NewSubscription(onion.Class(index%onion.ClassCount), heights, generateSeed),
			Validity:     onion.Validity{IssueHeight: c.head, Incarnation: c.incarnations[path.Middle]},
		}
		middle := onion.Encapsulate(c.network, path.Middle)
		layer, _ := request.Seal(c.network, middle, onion.Encapsulate(c.network, path.Exit))
		c.lastCircuitID++
		route := lightproto.Route{CircuitID: c.lastCircuitID, MiddleIndex: path.Middle, Heights: heights}
		opens[index] = &lightproto.Open{Route: route, Layer: layer}
	}
	return opens
}

func (c *client) drawPath() onion.Path {
	relayCount := len(c.network.Relays)
	offsets := rand.Perm(relayCount - 1)
	return onion.Path{
		Entry: c.entryIndex, Middle: (c.entryIndex + 1 + offsets[0]) % relayCount,
		Exit: (c.entryIndex + 1 + offsets[1]) % relayCount,
	}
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

// openCircuits seals and sends burstCircuitCount requests.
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
