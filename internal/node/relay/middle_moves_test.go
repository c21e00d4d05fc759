package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

// movableCircuit is a circuit on validPath for heights 1 to 9.
type movableCircuit struct {
	onion.SealedRequest
	route lightproto.Route
}

func openMovableCircuit(client *rawClient) movableCircuit {
	route := lightproto.Route{MiddleIndex: validPath.Middle, Heights: onion.HeightRange{First: 1, Last: 9}}
	sealed := onion.SealRequests(client.cluster.Network, []onion.Request{{Path: validPath, Heights: route.Heights}})[0]
	client.exchangeData(lightproto.Append(nil, &lightproto.Open{Route: route, Layer: sealed.Layer}))
	return movableCircuit{sealed, route}
}

func (m movableCircuit) newMove(moveNumber uint16, entryIndex int) *lightproto.Move {
	return &lightproto.Move{Route: m.route, Ticket: m.Keys.Middle.SealMove(m.Layer.ReplayTag(), moveNumber, entryIndex, m.route.Heights)}
}

func (m movableCircuit) hasSample(client *rawClient, block storagetest.Block) bool {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	_, err := m.Keys.OpenReply(nil, &block.Hash, client.replies[block.Hash])
	return err == nil
}

func TestMovedCircuitRepeatsTheNewestRepliesAfterItsEntryStops(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		circuit := openMovableCircuit(connectRawClient(t, c, 0))
		c.StopNodes(c.Relays[0])
		blocks := c.CertifyBlocks(1, 3)
		time.Sleep(2 * time.Second)
		client := connectRawClient(t, c, 3)
		if established, _, _ := client.exchangeData(lightproto.Append(nil, circuit.newMove(1, 3))); established != 1 {
			t.Fatal("the move was not confirmed")
		}
		blocks = append(blocks, c.CertifyBlock(4))
		time.Sleep(2 * time.Second)
		for _, block := range blocks {
			if expected := block.Header.Height > 1; circuit.hasSample(client, block) != expected {
				t.Errorf("height %d: sample received %t, expected %t", block.Header.Height, !expected, expected)
			}
		}
	})
}

func TestOnlyTheOwnersNewestTicketMovesACircuit(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		circuit, owner := openMovableCircuit(connectRawClient(t, c, 0)), connectRawClient(t, c, 3)
		owner.exchangeData(lightproto.Append(nil, circuit.newMove(2, 3)))
		forger := circuit
		forger.Keys.Middle[0]++
		retagged := circuit.newMove(3, 4)
		retagged.Heights.Last--
		for name, attempt := range map[string]struct {
			entryIndex int
			move       *lightproto.Move
		}{
			"earlier ticket": {4, circuit.newMove(1, 4)}, "repeated ticket": {3, circuit.newMove(2, 3)}, "wrong key": {4, forger.newMove(3, 4)},
			"ticket for another entry": {4, circuit.newMove(3, 5)}, "altered heights": {4, retagged}, "entry is the exit": {2, circuit.newMove(3, 2)},
		} {
			if _, refused, _ := connectRawClient(t, c, attempt.entryIndex).exchangeData(lightproto.Append(nil, attempt.move)); refused != 1 {
				t.Errorf("%s: the move was not refused", name)
			}
		}
		block := c.CertifyBlock(1)
		if time.Sleep(2 * time.Second); !circuit.hasSample(owner, block) {
			t.Error("the owner lost its circuit")
		}
	})
}

func TestReconnectionDoesNotResetARelaysCircuitQuota(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlock(1)
		heights, circuitID := onion.HeightRange{First: 30, Last: 61}, uint64(0)
		for range 2 {
			time.Sleep(3 * time.Second)
			for range relayproto.MaxLinkCircuitCount/relayproto.MaxBatchLength/2 + 1 {
				plain := make([]onion.Request, relayproto.MaxBatchLength)
				for index := range plain {
					plain[index] = onion.Request{Path: validPath, Heights: heights}
				}
				var requests []relayproto.Request
				for _, sealed := range onion.SealRequests(c.Network, plain) {
					circuitID++
					requests = append(requests, relayproto.Request{CircuitID: circuitID, Heights: heights, Layer: sealed.Layer[:]})
				}
				c.GetRuntime(c.Relays[0]).Mesh.Send(c.Relays[1], relayproto.KindMiddleRequests, transport.PriorityHigh, relayproto.EncodeRequests(requests))
				time.Sleep(time.Second)
			}
			c.StopNodes(c.Relays[0])
			c.StartRelays(c.Relays[0])
		}
		if count := c.SumMetric("dasnet_relay_middle_circuits", c.Relays[1]); count > relayproto.MaxLinkCircuitCount {
			t.Errorf("the middle holds %d circuits of one relay, expected at most %d", count, relayproto.MaxLinkCircuitCount)
		}
	})
}
