package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/light"
)

// discloseBurst discloses validCount valid blocks and then mis-encoded ones, 10 ms apart.
func discloseBurst(c *relaytest.Cluster, blockCount, validCount uint64) (blocks []storagetest.Block) {
	for index := range blockCount {
		if index < validCount {
			blocks = append(blocks, c.NewBlock(index+1, 0))
		} else {
			blocks = append(blocks, c.NewMisencodedBlock(index+1))
		}
		discloseBlock(c, blocks[index])
		time.Sleep(10 * time.Millisecond)
	}
	return blocks
}

func TestQueuedMisencodedBlockIsRejectedBeforeItsTokensAreDue(t *testing.T) {
	for name, validCount := range map[string]uint64{"after mis-encoded blocks": 0, "after valid blocks": 15} {
		t.Run(name, func(t *testing.T) {
			runWithEachEvidence(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
				node := c.StartLightNode(light.Config{})
				requireRejection(t, node, discloseBurst(c, 16, validCount)[15], anyEvidence, time.Second)
			})
		})
	}
}

func TestAnnouncedBlocksAreRejectedInTimeIfTheirRowsArriveLaterInABurst(t *testing.T) {
	runWithEachEvidence(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		const blockCount, minAnnouncedCount = 36, 17 // blockCount exceeds the queue of the rate limit.
		node, subscriber := c.StartLightNode(light.Config{}), connectRawClient(t, c, 0)
		var blocks []storagetest.Block
		for index := range uint64(blockCount) {
			blocks = append(blocks, c.NewMisencodedBlock(index+1))
			announceBlock(c, blocks[index])
			time.Sleep(c.Network.MinBlockInterval)
		}
		time.Sleep(rejectionDeadline)
		announcements := listReceived[*lightproto.Announcement](subscriber)
		if len(announcements) < minAnnouncedCount {
			t.Fatalf("%d headers were announced, expected at least %d", len(announcements), minAnnouncedCount)
		}
		for index := blockCount - 1; index >= 0; index-- {
			sendRows(c, blocks[index], blocks[index].Square.Geometry().K)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		for _, announcement := range announcements {
			requireRejection(t, node, blocks[announcement.Header.Height-1], anyEvidence, 0)
		}
	})
}

func TestBurstOfNoticesStaysWithinTheQuotaOfALightNode(t *testing.T) {
	var first *relay.Relay
	configure := func(c *relaytest.Cluster) {
		useDefaultRateLimits(c)
		c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
			created, err := relay.New(runtime)
			if runtime.Self.Index == 0 {
				first = created
			}
			return created, err
		}
	}
	relaytest.RunCustomTest(t, configure, func(t *testing.T, c *relaytest.Cluster) {
		subscriber := connectRawClient(t, c, 0)
		for index := range byte(lightproto.NoticeBurst + 2*lightproto.NoticesPerInterval) {
			first.BroadcastNotice(&lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{index}, ProofSize: 1})
		}
		time.Sleep(100 * time.Millisecond)
		for intervalCount := range 3 {
			expected := lightproto.NoticeBurst + intervalCount*lightproto.NoticesPerInterval
			if actual := len(listReceived[*lightproto.FraudNotice](subscriber)); actual != expected {
				t.Errorf("%d notices after %d intervals, expected %d", actual, intervalCount, expected)
			}
			time.Sleep(c.Network.MinBlockInterval)
		}
	})
}
