package dispersal

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
)

// sendUndecodableCells withholds the smallest pattern that prevents decoding, which includes the cell (3, 5).
func (c *cluster) sendUndecodableCells(block testBlock) {
	geometry := block.extended.Geometry()
	isWithheld := func(index int) bool { return index%2 == 1 || index == 0 } // K+1 indices
	var cells []square.ProvenCell
	for rowIndex := range geometry.Width() {
		for column := range geometry.Width() {
			if !isWithheld(rowIndex) || !isWithheld(column) {
				cells = append(cells, block.extended.ProveCell(rowIndex, column))
			}
		}
	}
	c.sendFromProducer(c.nodes[0], dispersalproto.KindCells, dispersalproto.EncodeCells(block.header, cells...))
}

func TestCellThatIsReleasedAfterTenMinutesRepairsItsBlock(t *testing.T) {
	runConfiguredCluster(t, 6, func(network *roster.Network) { network.Retention = time.Hour }, func(t *testing.T, c *cluster) {
		block := c.newBlock(1, smallBlockLength)
		c.sendUndecodableCells(block)
		c.commitBlock(2, smallBlockLength)
		time.Sleep(10 * time.Minute)
		c.waitForNodes("unavailable", 0, block.isUnavailableAt)
		c.sendFromProducer(c.nodes[0], dispersalproto.KindCells, dispersalproto.EncodeCells(block.header, block.extended.ProveCell(3, 5)))
		c.waitForNodes("verified", 2*time.Second, block.isVerifiedBy)
	})
}
