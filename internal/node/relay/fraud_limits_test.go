package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

const rejectionDeadline = 10 * time.Second

func useDefaultRateLimits(c *relaytest.Cluster) {
	c.Network.MinBlockInterval, c.Network.BurstBlockCount = roster.DefaultMinBlockInterval, roster.DefaultBurstBlockCount
	c.Network.MaxBytesPerSecond, c.Network.BurstSize = roster.DefaultMaxBytesPerSecond, roster.DefaultBurstSize
}

func announceBlock(c *relaytest.Cluster, block storagetest.Block) {
	record := ledger.Record{Header: block.Header, ShardRoots: new(block.Square.RootList().ShardRoots())}
	sendToServers(c, dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
}

// sendRows gives the first rowCount rows to one storage node, which must forward them. Nothing sends them again.
func sendRows(c *relaytest.Cluster, block storagetest.Block, rowCount int) {
	for rowIndex := range rowCount {
		payload := dispersalproto.EncodeRows(block.Header, dispersalproto.RowsAssigned, block.Square.HalfRow(rowIndex))
		c.GetRuntime(c.Producer).Mesh.Send(c.Storage[0], dispersalproto.KindRows, transport.PriorityLow, payload)
	}
}

func discloseBlock(c *relaytest.Cluster, block storagetest.Block) {
	announceBlock(c, block)
	sendRows(c, block, block.Square.Geometry().K)
}

func TestMisencodedBlockIsRejectedAfterAWindowOfUncertifiedHeights(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
		const height = header.HeightWindow + 4
		time.Sleep((height - 2) * c.Network.MinBlockInterval) // The heights in between are withheld or rejected.
		misencoded := c.NewMisencodedBlock(height)
		discloseBlock(c, misencoded)
		requireRejection(t, node, misencoded, anyEvidence, time.Second)
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(height+1))
	})
}

func TestMisencodedBlocksOverTheRateLimitAreRejectedInOrder(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		const blockCount, interval = 14, 250 * time.Millisecond
		var blocks []storagetest.Block
		for height := range uint64(blockCount) {
			blocks = append(blocks, c.NewMisencodedBlock(height+1))
			discloseBlock(c, blocks[height])
			time.Sleep(interval)
		}
		time.Sleep(rejectionDeadline - (blockCount+1)*interval)
		for _, block := range blocks {
			time.Sleep(interval)
			if verdict := node.GetHeaderVerdict(block.Hash); verdict.Status != light.StatusRejected {
				t.Errorf("verdict %+v for height %d after %v, expected a rejection", verdict, block.Header.Height, rejectionDeadline)
			}
		}
	})
}

func TestWithheldBlocksDoNotShieldAMisencodedBlock(t *testing.T) {
	runWithEachEvidence(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		for height := range uint64(24) {
			withheld := c.NewBlock(height+1, 0)
			announceBlock(c, withheld)
			sendRows(c, withheld, 1)
		}
		misencoded := c.NewMisencodedBlock(25)
		discloseBlock(c, misencoded)
		requireRejection(t, node, misencoded, anyEvidence, time.Second)
	})
}

func TestLaterBlocksDoNotDelayTheRejectionOfAnAnnouncedHeader(t *testing.T) {
	runWithEachEvidence(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node, subscriber := c.StartLightNode(light.Config{}), connectRawClient(t, c, 0)
		announced := c.NewMisencodedBlock(1)
		announceBlock(c, announced)
		waitForMessage[*lightproto.Announcement](subscriber)
		for height := range uint64(24) {
			discloseBlock(c, c.NewMisencodedBlock(height+2))
		}
		time.Sleep(100 * time.Millisecond)
		discloseBlock(c, announced)
		requireRejection(t, node, announced, anyEvidence, 2*time.Second)
	})
}

func TestEveryAnnouncedBlockIsRejectedInTimeFarAboveTheRateLimit(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node, subscriber := c.StartLightNode(light.Config{}), connectRawClient(t, c, 0)
		for height := range uint64(header.HeightWindow) {
			discloseBlock(c, c.NewMisencodedBlock(height+1))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(rejectionDeadline - header.HeightWindow*100*time.Millisecond)
		subscriber.exchangeMessages(&lightproto.GetHeaders{Heights: firstSpan})
		for _, announcement := range listReceived[*lightproto.Announcement](subscriber) {
			if verdict := node.GetHeaderVerdict(announcement.Header.Hash()); verdict.Status != light.StatusRejected {
				t.Errorf("height %d was announced, and has status %v, expected a rejection", announcement.Header.Height, verdict.Status)
			}
		}
	})
}

// floodHeaders fills the slots for undecided headers at every height of the window.
func floodHeaders(c *relaytest.Cluster) {
	for height := range uint64(header.HeightWindow) {
		for variant := range 4 {
			signed := header.Sign(c.Network, c.Keys[c.Producer], height+1, square.Commitment{BlockLength: 1 + variant})
			sendToServers(c, dispersalproto.KindRecord, dispersalproto.EncodeRecord(ledger.Record{Header: signed}))
		}
	}
}

func TestServersThatMissedAHiddenRootVoteAgainstItAfterAHeaderFlood(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		floodHeaders(c)
		time.Sleep(2 * time.Second)
		c.StopNodes(c.Storage...)
		hidden := disperseHiddenRoot(c, 1, unprovableBlockLength)
		time.Sleep(time.Second)
		c.StartNodes(c.Storage...)
		requireRejection(t, node, hidden, light.EvidenceCertificate, rejectionDeadline-time.Second)
	})
}

func TestHiddenRootIsRejectedAfterALongOutageOfTheStorageNodes(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.StopNodes(c.Storage...)
		hidden := disperseHiddenRoot(c, 1, unprovableBlockLength)
		time.Sleep(3 * time.Minute) // The rows of other undecodable blocks may be dropped after 2 minutes.
		node := c.StartLightNode(light.Config{})
		c.StartNodes(c.Storage...)
		requireRejection(t, node, hidden, light.EvidenceCertificate, 40*time.Second)
	})
}

func TestRejectionIsCertifiedWhileVotesTakeSeconds(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		hidden := disperseHiddenRoot(c, 1, unprovableBlockLength)
		time.Sleep(100 * time.Millisecond)
		c.Hub.SetConditions(transporttest.Conditions{Delay: 1500 * time.Millisecond})
		requireRejection(t, node, hidden, light.EvidenceCertificate, rejectionDeadline/2)
	})
}

func TestMisencodedBlocksAreRejectedAtAHeightFullOfUndecidedHeaders(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		for variant := range byte(6) {
			sendRows(c, c.NewBlock(1, variant), 1)
		}
		time.Sleep(time.Second)
		misencoded := c.NewMisencodedBlock(1)
		discloseBlock(c, misencoded)
		requireRejection(t, node, misencoded, anyEvidence, time.Second)

		for variant := range byte(6) { // Valid blocks take no slot of the rejected ones.
			discloseBlock(c, c.NewBlock(1, 6+variant))
		}
		time.Sleep(time.Second)
		requireRejection(t, node, disperseHiddenRoot(c, 1, unprovableBlockLength), light.EvidenceCertificate, time.Second)
	})
}

func TestHiddenRootAtAFullHeightIsRejectedAfterAStorageQuorumReturns(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 3 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				node := c.StartLightNode(light.Config{})
				for variant := range byte(6) {
					sendRows(c, c.NewBlock(1, variant), 1)
				}
				time.Sleep(2 * time.Second)
				stopped := c.Storage[:len(c.Storage)/2]
				c.StopNodes(stopped...)
				hidden := disperseHiddenRoot(c, 1, unprovableBlockLength)
				time.Sleep(outage)
				c.StartNodes(stopped...)
				requireRejection(t, node, hidden, light.EvidenceCertificate, max(rejectionDeadline-outage, outage/2))
			})
		})
	}
}
