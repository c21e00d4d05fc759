package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/light"
)

func TestConnectionOverAQuotaIsReadSlowlyAndDelaysNoOther(t *testing.T) {
	// Each count exceeds the burst of its quota by what the rate adds in 4 s.
	for name, flood := range map[string]struct {
		count      int
		newMessage func(*rawClient) lightproto.Message
	}{
		"queries":       {126, func(*rawClient) lightproto.Message { return &lightproto.GetHeaders{Heights: firstSpan} }},
		"live circuits": {160, func(client *rawClient) lightproto.Message { return client.newCircuit(validPath, 0, firstSpan).open }},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				client, otherClient := connectRawClient(t, c, 0), connectRawClient(t, c, 0)
				var messages []lightproto.Message
				for range flood.count {
					messages = append(messages, flood.newMessage(client))
				}
				client.sendMessages(append(messages, &lightproto.Poll{})...)
				isAnswered := func(polling *rawClient) bool { return len(listReceived[*lightproto.Status](polling)) == 2 }
				time.Sleep(3 * time.Second)
				if otherClient.pollStatus(); isAnswered(client) || !isAnswered(otherClient) {
					t.Errorf("after 3 s, isAnswered is %t for the flooding client and %t for the other", isAnswered(client), isAnswered(otherClient))
				}
				if time.Sleep(2 * time.Second); !isAnswered(client) {
					t.Error("the poll after the flood has no answer within 5 s")
				}
			})
		})
	}
}

func TestOnlyHeightsWithoutAnyCertificateAreReportedUnused(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		// Height 2 has no header, height 3 a header without a certificate, and height 5 only a storage certificate.
		uncertified, stored := c.NewBlock(3, 0), c.NewBlock(5, 0)
		c.CertifyBlock(1)
		for relayIndex := range c.Relays {
			publishRecord(c, relayIndex, uncertified, nil)
			publishRecord(c, relayIndex, stored, headertest.Certify(t, c.Network, c.Keys, stored.Hash))
		}
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(4), c.CertifyBlock(6))
		time.Sleep(time.Minute)
		if status := node.GetStatus(); status.FirstHeight != 4 || status.AvailableThrough != 4 || status.Backlog != 1 {
			t.Errorf("status = %+v, expected the run of height 4, and height 5 in the backlog", status)
		}
	})
}

func TestAnswersToOneLinkMessageShareAWrite(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlock(1)
		client := connectStandby(t, c, 0)
		time.Sleep(answerDelay)
		initialWriteCount := client.writeCount.Load()
		client.exchangeMessages(&lightproto.GetAges{}, &lightproto.Poll{Head: 1}, &lightproto.GetHeaders{Heights: firstSpan})
		writeCount := client.writeCount.Load() - initialWriteCount
		answerCounts := [...]int{
			len(listReceived[*lightproto.CertificateAges](client)), len(listReceived[*lightproto.Status](client)) - 1, len(listReceived[*lightproto.Announcement](client)),
		}
		if writeCount != 1 || answerCounts != [...]int{1, 1, 1} {
			t.Errorf("%v answers in %d writes, expected one of each in one write", answerCounts, writeCount)
		}
	})
}
