package dispersal

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

func TestValidBlockOfAFullHeightLeavesNoStateUntilItIsCertified(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const slotCount = admission.MaxHeadersPerHeight + admission.ReservedHeadersPerHeight
		target := c.nodes[0]
		for variant := range slotCount {
			c.sendFromProducer(target, dispersalproto.KindRows, c.newBlock(1, smallBlockLength+1+variant).encodeRows(0, 0, 1))
		}
		block := c.newBlock(1, smallBlockLength)
		rows := block.encodeRows(0, 0, block.extended.Geometry().K)
		c.sendFromProducer(target, dispersalproto.KindRows, rows)
		time.Sleep(time.Second)
		if target.countRecords() != slotCount || target.cache.GetBlock(block.hash) != nil || target.HasProvisionalDownload(block.hash) {
			t.Fatalf("%d records, expected %d and neither a cached block nor a download", target.countRecords(), slotCount)
		}
		c.sendFromProducer(target, dispersalproto.KindRecord, dispersalproto.EncodeRecord(c.certifyHeader(block.header)))
		c.sendFromProducer(target, dispersalproto.KindRows, rows)
		c.waitForNodes("verified", 10*time.Second, block.isVerifiedBy)
	})
}
