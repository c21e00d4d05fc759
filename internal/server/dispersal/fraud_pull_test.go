package dispersal

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// newLargeProof returns a block with a hidden wrong root, and its proof, which is as long as the block.
func (c *cluster) newLargeProof(height uint64) (testBlock, []byte) {
	block := c.newBlock(height, largeBlockLength)
	commitment := block.header.Commitment
	commitment.ColumnRoot[0] ^= 1
	block.header = header.Sign(c.network, c.keys[producerID], height, commitment)
	block.hash = block.header.Hash()
	decoder, err := square.NewDecoder(commitment)
	requireNoError(c.t, err)
	for rowIndex := range commitment.Geometry().K {
		requireNoError(c.t, decoder.AddHalfRow(block.extended.HalfRow(rowIndex)))
	}
	_, err = decoder.Decode()
	fraud, isFraud := errors.AsType[*square.FraudError](err)
	if !isFraud {
		c.t.Fatalf("Decode returned %v, expected a fraud error", err)
	}
	return block, fraud.Proof
}

// announceProof makes each of announcers store proof, unless it is nil, and send target a notice.
func (c *cluster) announceProof(announcers []*testNode, target *testNode, block testBlock, proof []byte) {
	for _, n := range announcers {
		_, _, err := n.ledger.Merge(ledger.Record{Header: block.header}, proof)
		requireNoError(c.t, err)
		n.runtime.Mesh.Send(target.runtime.Self, dispersalproto.KindFraudNotice, transport.PriorityHigh, dispersalproto.EncodeHash(block.hash))
	}
}

func requireCopyCount(t *testing.T, n *testNode, proof []byte, maxCount int) {
	t.Helper()
	if count := int(getStatistics(n.runtime).ReceivedBytes) / len(proof); count > maxCount {
		t.Errorf("received %d copies of the proof, expected at most %d", count, maxCount)
	}
}

func TestSlowAnswersDoNotMultiplyTheCopiesOfAFraudProof(t *testing.T) {
	runCluster(t, 12, func(t *testing.T, c *cluster) {
		block, proof := c.newLargeProof(1)
		c.hub.SetConditions(transporttest.Conditions{Delay: 1500 * time.Millisecond})
		c.announceProof(c.nodes[1:], c.nodes[0], block, proof)
		c.nodes = c.nodes[:1]
		c.waitForNodes("rejected", 5*time.Second, block.isRejectedBy)
		time.Sleep(10 * time.Second)
		requireCopyCount(t, c.nodes[0], proof, 1)
	})
}

func TestRefusedFraudProofIsNotRequestedFromEveryAnnouncer(t *testing.T) {
	limitRate := func(network *roster.Network) { network.MinBlockInterval, network.BurstBlockCount = 4*time.Second, 1 }
	runConfiguredCluster(t, 12, limitRate, func(t *testing.T, c *cluster) {
		target := c.nodes[0]
		for variant := range 2 {
			target.admission.Blocks.AdmitBlock(c.signHeader(1, variant), 1)
		}
		block, proof := c.newLargeProof(2)
		c.announceProof(c.nodes[1:], target, block, proof)
		c.nodes = c.nodes[:1]
		c.waitForNodes("rejected", 6*time.Second, block.isRejectedBy)
		requireCopyCount(t, target, proof, 5)
	})
}

func TestFalseAnnouncersDelayAFraudProofOnlyBriefly(t *testing.T) {
	for name, arePaused := range map[string]bool{"they answer probes": false, "they are silent": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 24, func(_ *testing.T, c *cluster) {
				block, proof := c.newLargeProof(1)
				faulty, faultyIDs := c.excludeNodes(len(c.nodes) - 2)
				for _, n := range faulty {
					n.ignoresFraudNotices.Store(true)
				}
				c.announceProof(faulty, c.nodes[0], block, nil)
				time.Sleep(time.Millisecond)
				if arePaused {
					c.hub.SetConditions(transporttest.Conditions{Paused: faultyIDs})
				}
				c.announceProof(c.nodes[1:], c.nodes[0], block, proof)
				c.nodes = c.nodes[:1]
				c.waitForNodes("rejected", 1500*time.Millisecond, block.isRejectedBy)
			})
		})
	}
}
