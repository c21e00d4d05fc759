package relay_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/light"
)

func TestLightNodeIsCalledForALostBlockWhoseHeightTheProducerHasFilled(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		config := light.Config{Store: light.NewMemoryStore()}
		node := c.StartLightNode(config)
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
		node.Close()
		c.StopNodes(c.ListNodes()...)
		c.RemovePath("", c.ListNodes()...)
		c.StartNodes(c.Storage...)
		c.StartRelays(c.Relays...)
		c.WaitUntilReady(c.Network.ListNodes(roster.RoleStorage, roster.RoleRelay)...)
		producer := connectStandby(t, c, 0)
		for variant := range byte(4) {
			producer.sendMessages(&lightproto.Offer{Header: c.NewBlock(1, 1+variant).Header})
		}
		time.Sleep(time.Second)

		c.StartLightNode(config)
		c.WaitUntil("exits have verified every retained cell", func() bool {
			return c.SumMetric("dasnet_recovery_uploads_total", c.Relays...) >= retained.MaxCellCount
		})
	})
}

func TestForgedOfferClosesTheConnection(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		forged := headertest.CertifyJoint(t, c.Network, c.Keys, header.Hash{})
		client.sendMessages(&lightproto.Offer{Header: c.NewBlock(1, 0).Header, Certificate: forged})
		c.WaitUntil("the connection is closed", client.isClosed.Load)
	})
}

func TestCertificateIsVerifiedDuringAFloodOfForgedOnes(t *testing.T) {
	relays := map[roster.NodeID]*relay.Relay{}
	recordRelays := func(c *relaytest.Cluster) {
		c.NewRelay = func(runtime *service.Runtime) (_ *relay.Relay, err error) {
			relays[runtime.Self], err = relay.New(runtime)
			return relays[runtime.Self], err
		}
	}
	relaytest.RunCustomTest(t, recordRelays, func(t *testing.T, c *relaytest.Cluster) {
		lost, honest := c.NewBlock(1, 0), connectStandby(t, c, 0)
		for variant := range byte(4) {
			honest.sendMessages(&lightproto.Offer{Header: c.NewBlock(1, 1+variant).Header})
		}
		var forgers []*rawClient
		for range 100 {
			forgers = append(forgers, connectStandby(t, c, 0))
		}
		for _, forger := range forgers {
			forger.sendMessages(&lightproto.Offer{Header: lost.Header, Certificate: header.Certificate{1}})
		}
		synctest.Wait()
		honest.sendMessages(&lightproto.Offer{Header: lost.Header, Certificate: headertest.CertifyJoint(t, c.Network, c.Keys, lost.Hash)})
		time.Sleep(2 * time.Second)
		if !relays[c.Relays[0]].WasCertified(lost.Hash) || honest.isClosed.Load() {
			t.Error("the valid certificate was ignored, or its connection was closed")
		}
		if slices.ContainsFunc(forgers, func(forger *rawClient) bool { return !forger.isClosed.Load() }) {
			t.Error("a connection with a forged certificate is still open")
		}
	})
}
