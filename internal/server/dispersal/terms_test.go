package dispersal

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/transport"
)

// startTerm stores the allocation of a term that starts at firstHeight, and leaves every lower height unused.
func (c *cluster) startTerm(number, firstHeight uint64) {
	candidate, err := term.NewCandidate(c.producer)
	requireNoError(c.t, err)
	for range number {
		_, _, err = candidate.Elect(c.t.Context(), term.Election{
			LastHeight: firstHeight - 1, Terms: map[uint64][]uint64{}, CheckStartQuorum: c.network.CheckWitnessQuorum, BeforeAllocation: func(term.Outcome) {},
		})
		requireNoError(c.t, err)
	}
	synctest.Wait()
}

func (c *cluster) newBlockOfTerm(number, height uint64) testBlock {
	block := c.newBlock(height, smallBlockLength)
	block.header = header.Header{Height: height, Term: number, Commitment: block.header.Commitment}.Sign(c.network, c.producer.Key)
	block.hash = block.header.Hash()
	return block
}

// All headers are pruned or erased, and the producer's disk still has the height.
func TestServersWithoutAHeadAcceptTheFirstHeightOfTheTerm(t *testing.T) {
	runCluster(t, 6, func(_ *testing.T, c *cluster) {
		c.startTerm(1, 1000)
		block := c.newBlockOfTerm(1, 1000)
		c.sender.Disperse(block.header, block.extended, 0)
		c.waitForNodes("verified", 5*time.Second, block.isVerifiedBy)
	})
}

func TestTermFencesTheProducerButNotTheVerificationOfAnOlderHeader(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.startTerm(2, 1)
		block := c.newBlockOfTerm(1, 1)
		c.sender.Disperse(block.header, block.extended, 1)
		time.Sleep(5 * time.Second)
		for _, n := range c.nodes {
			if _, found := n.ledger.Get(block.hash); found {
				t.Fatalf("%v took a header of term 1 from the producer", n.runtime.Self)
			}
		}
		for _, n := range c.nodes[1:] {
			c.nodes[0].runtime.Mesh.Send(n.runtime.Self, dispersalproto.KindRows, transport.PriorityLow, block.encodeRows(0, 0, block.extended.Geometry().K))
		}
		c.waitForNodes("verified", 10*time.Second, block.isVerifiedBy)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if c.nodes[0].Witnesses().ConfirmInMemory(ctx, block.header, nil) == nil {
			t.Error("servers witnessed a header of term 1 at a height of term 2")
		}
	})
}

// The servers are as after a loss of all disks and the restore of one old backup. The producer has no joint certificate.
func TestServersWithAnOldHeadAcceptTheProducersNextHeight(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.commitBlock(2, smallBlockLength)
		latest, block := c.certifyHeader(c.signHeader(100_000, 0)), c.newBlockOfTerm(1, 100_001)
		for _, n := range c.nodes {
			c.sendFromProducer(n, dispersalproto.KindRecord, dispersalproto.EncodeRecord(latest))
		}
		c.startTerm(1, block.header.Height)
		c.sender.Disperse(block.header, block.extended, 0)
		time.Sleep(10 * time.Second)
		var violation error
		if !block.isVerifiedBy(c.nodes[0]) {
			violation = errors.New("servers refuse the height after the producer's latest certificate")
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}
