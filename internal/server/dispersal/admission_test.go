package dispersal

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestHeaderFloodIsBoundedAndDoesNotExcludeABlock(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		first := c.commitBlock(1, smallBlockLength)
		for height := uint64(2); height < 2*header.HeightWindow; height++ {
			for variant, n := range c.nodes {
				c.sendFromProducer(n, dispersalproto.KindRecord, dispersalproto.EncodeRecord(ledger.Record{Header: c.signHeader(height, variant)}))
			}
		}
		time.Sleep(3 * time.Second)
		c.waitForNodes("bounded state", 0, func(n *testNode) bool {
			return n.countRecords() <= 1+header.HeightWindow*admission.MaxHeadersPerHeight && c.readMetric(n, "decoder_bytes") == 0 && first.isCertifiedAt(n)
		})
		block := c.newBlock(2, smallBlockLength)
		c.sender.Disperse(block.header, block.extended, 0)
		c.waitForNodes("verified", linkDelay, block.isVerifiedBy)
	})
}

func TestConcurrentHeadersDoNotExceedTheLimitOfAHeight(t *testing.T) {
	const heightCount = blocklimit.HeaderBurst / admission.MaxHeadersPerHeight
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		for height := uint64(1); height <= heightCount; height++ {
			start := make(chan struct{})
			for variant := range 2 * admission.MaxHeadersPerHeight {
				offered := admission.Candidate{Record: ledger.Record{Header: c.signHeader(height, variant)}}
				for _, n := range c.nodes[:4] {
					go func() {
						<-start
						_, _, _ = n.admission.Admit(offered)
					}()
				}
			}
			close(start)
			synctest.Wait()
		}
		for _, n := range c.nodes[:4] {
			if actual, expected := n.countRecords(), heightCount*admission.MaxHeadersPerHeight; actual != expected {
				t.Errorf("%v stored %d headers, expected %d", n.runtime.Self, actual, expected)
			}
		}
	})
}

func TestHugeHeightIsRefusedEvenWithACertificate(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.commitBlock(1, smallBlockLength)
		for _, height := range []uint64{1000, header.MaxHeight} {
			record := c.certifyHeader(c.signHeader(height, 0))
			for _, n := range c.nodes {
				c.sendFromProducer(n, dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
			}
			if err := c.nodes[6].OfferHeader(record.Header); !errors.As(err, new(*admission.RefusalError)) {
				t.Errorf("OfferHeader at height %d returned %v, expected a refusal", height, err)
			}
		}
		c.waitForNodes("one record", 0, func(n *testNode) bool { return n.countRecords() == 1 && n.ledger.Head() == 1 })
		offered := c.newBlock(2, smallBlockLength)
		requireNoError(t, c.nodes[6].OfferHeader(offered.header))
		c.waitForNodes("unavailable", 10*time.Second, offered.isUnavailableAt)
	})
}

func TestInvalidFactsAreNotStored(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		valid, n := c.signHeader(1, 0), c.nodes[0]
		altered := valid
		altered.Height++
		for name, record := range map[string]ledger.Record{
			"signature":   {Header: altered},
			"shard roots": {Header: valid, ShardRoots: new(square.ShardRoots)},
			"certificate": {Header: valid, Certificate: c.certifyHeader(altered).Certificate},
			"form":        {Header: valid, Certificate: headertest.CertifyJoint(t, c.network, c.keys, valid.Hash())},
		} {
			if err := n.handleRecord(producerID, dispersalproto.EncodeRecord(record)); err == nil || n.countRecords() != 0 {
				t.Errorf("record with invalid %s: error %v, %d records stored", name, err, n.countRecords())
			}
		}
		claimed := ledger.Record{Header: valid, Rejected: true, Verified: true}
		requireNoError(t, n.handleRecord(producerID, claimed.Append([]byte{dispersalproto.Version})))
		if record, _ := n.ledger.Get(valid.Hash()); record.Flags() != ledger.FlagHeader {
			t.Errorf("unproven flags were stored: %#x", record.Flags())
		}
	})
}

func TestInvalidRowsAreNeitherForwardedNorCounted(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		block, forged := c.newBlock(1, smallBlockLength), c.newBlock(2, smallBlockLength)
		forged.header = block.header
		c.sendFromProducer(c.nodes[0], dispersalproto.KindRows, forged.encodeRows(dispersalproto.RowsAssigned, 0, 16))
		synctest.Wait()
		if c.nodes[0].downloads.Get(block.hash).EncodeRows(1) != nil {
			t.Fatal("an invalid row was stored")
		}
		c.waitForNodes("has received no forwarded row", 0, func(n *testNode) bool {
			return (servicetest.CountDrops(t, n.runtime, "invalid_block_data") > 0) == (n == c.nodes[0])
		})
		c.sender.Disperse(block.header, block.extended, 0)
		c.waitForNodes("verified", linkDelay, block.isVerifiedBy)
	})
}

func TestDecodersWithoutValidDataDoNotExcludeABlock(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		target := c.nodes[0]
		for height := range uint64(8) {
			largest := c.signHeader(height+2, 0)
			invalidCell := make([]byte, largest.Commitment.Geometry().ProvenCellSize())
			c.sendFromProducer(target, dispersalproto.KindCells, append(dispersalproto.EncodeCells(largest), invalidCell...))
		}
		c.waitForNodes("bounded decoders", 0, func(n *testNode) bool {
			return c.readMetric(n, "decoder_bytes") <= budget.DispersalWindow
		})
		block := c.newBlock(1, smallBlockLength)
		c.sender.Disperse(block.header, block.extended, 0)
		c.waitForNodes("verified", linkDelay, block.isVerifiedBy)
	})
}

func TestProducerCanContinueAboveOfferedHeaders(t *testing.T) {
	for _, hasHead := range []bool{false, true} {
		runCluster(t, 6, func(_ *testing.T, c *cluster) {
			if hasHead {
				c.commitBlock(1, smallBlockLength)
			}
			relay := c.nodes[6]
			for height := uint64(2); height <= 40; height++ {
				_ = relay.OfferHeader(c.signHeader(height, 0)) // The highest ones may be refused.
			}
			synctest.Wait()
			nextHeight := relay.ledger.FindHeightBelow(header.MaxHeight) + 1
			c.waitForBlocks(c.disperseBlocks(nextHeight, 1, smallBlockLength), time.Second)
		})
	}
}
