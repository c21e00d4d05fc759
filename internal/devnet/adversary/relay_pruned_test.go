package adversary

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/light"
)

// relayRenewal describes a producer that renews the first renewedCount of two blocks on the relays, but on no storage node.
type relayRenewal struct {
	renewedCount int
	// removedPath is deleted from each honest relay. Its shard cache expires six days before the default retention.
	removedPath string
}

// runRelayRenewal lets two of six relays serve block 1 after the storage nodes have pruned it.
func runRelayRenewal(t *testing.T, renewal relayRenewal) {
	const retention, colluderCount = time.Minute, 2
	timeline := &scenario.Timeline{Blocks: []scenario.Block{{Behavior: attack.OfferPruned}}}
	var colluders []*colludingRelay
	configure := func(c *relaytest.Cluster) {
		c.Network.Retention = retention
		c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
			if runtime.Self.Index < colluderCount {
				colluder := &colludingRelay{mesh: &censoredMesh{Mesh: runtime.Mesh}, exit: newColludingExit(runtime)}
				runtime.Mesh = interceptedMesh{colluder.mesh, map[transport.Kind]middleware{relayproto.KindExitRequests: colluder.exit.observeRequests}}
				colluders = append(colluders, colluder)
				extendRetention(runtime, timeline)
			}
			return relay.New(runtime)
		}
	}
	relaytest.RunCustomTest(t, configure, func(t *testing.T, c *relaytest.Cluster) {
		blocks := c.CertifyBlocks(1, 2)
		time.Sleep(retention * 8 / 10)
		for _, honest := range c.Relays[colluderCount:] {
			for _, block := range blocks[:renewal.renewedCount] {
				payload := witness.Request{Headers: []header.Header{block.Header}}.Encode()
				_, err := c.GetRuntime(c.Producer).Mesh.Request(t.Context(), honest, witness.Kind, payload, witness.MaxReplySize)
				c.RequireNoError(err)
			}
			c.StopNodes(honest)
			c.RemovePath(renewal.removedPath, honest)
			c.StartRelays(honest)
			c.WaitUntilReady(honest)
		}
		time.Sleep(retention * 3 / 10)
		c.CertifyBlocks(3, 3)
		for _, colluder := range colluders {
			block := c.NewBlock(1, 0) // Each exit releases its square.
			colluder.mesh.censorHeader(block.Header)
			colluder.exit.serveBlock(t.Context(), &servedBlock{
				header: block.Header, cells: block.Square, earlyShare: 1, earlyLimit: math.MaxInt, answersLateCircuits: true,
			})
		}
		node, err := light.Start(light.Config{Network: c.Network, Dial: c.Dial, OnDemand: true})
		c.RequireNoError(err)
		defer node.Close()
		ctx, cancel := context.WithTimeout(t.Context(), retention/2)
		defer cancel()
		if verdict, err := node.WaitForHeight(ctx, 3); verdict.Status != light.StatusAvailable {
			t.Fatalf("the retained height 3 has verdict %+v and error %v", verdict, err)
		}
		if verdict, _ := node.WaitForHeight(ctx, 1); verdict.Status == light.StatusAvailable {
			t.Errorf("height 1 is %v, although no honest server has a shard of it", verdict.Status)
		}
	})
}

func TestBlockThatOnlyRelaysRetainIsNotAvailable(t *testing.T) {
	for name, renewal := range map[string]relayRenewal{
		"renewed below the pruned height": {renewedCount: 1, removedPath: "shards"},
		"renewed with all higher blocks":  {renewedCount: 2, removedPath: "shards"},
		"fetched by new disks":            {},
	} {
		t.Run(name, func(t *testing.T) { runRelayRenewal(t, renewal) })
	}
}
