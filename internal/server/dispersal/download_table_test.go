package dispersal

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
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
	c.sendFromProducer(c.nodes[0], KindCells, EncodeCells(block.header, cells...))
}

func TestCellThatIsReleasedAfterTenMinutesRepairsItsBlock(t *testing.T) {
	runConfiguredCluster(t, 6, func(network *roster.Network) { network.Retention = time.Hour }, func(t *testing.T, c *cluster) {
		block := c.newBlock(1, smallBlockLength)
		c.sendUndecodableCells(block)
		c.commitBlock(2, smallBlockLength)
		time.Sleep(10 * time.Minute)
		c.waitForNodes("unavailable", 0, block.isUnavailableAt)
		c.sendFromProducer(c.nodes[0], KindCells, EncodeCells(block.header, block.extended.ProveCell(3, 5)))
		c.waitForNodes("verified", 2*time.Second, block.isVerifiedBy)
	})
}

func TestIdleDecodersAreBoundedAndEvictedFirst(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	table := newDownloadTable(roster.RoleRelay, func(uint64) {}, func(string) {})
	var downloads []*download
	addDecoder := func(idleDuration time.Duration, lacksPriority bool) {
		blockHeader := header.Header{Height: uint64(len(downloads) + 1), Commitment: square.Commitment{BlockLength: 8 << 20}}
		d, _ := table.addDownload(t.Context(), network, blockHeader, func() bool { return false })
		t.Cleanup(func() { table.removeDownload(d) })
		requireNoError(t, table.createDecoder(d))
		d.cellCount, d.isStalled, d.lacksPriority, d.lastData = 1, true, lacksPriority, time.Now().Add(-idleDuration)
		downloads = append(downloads, d)
	}
	requireDecoders := func(expected string) {
		t.Helper()
		actual := ""
		for _, d := range downloads {
			actual += map[bool]string{false: "0", true: "1"}[d.decoder != nil]
		}
		if actual != expected {
			t.Fatalf("bitmap of the downloads with a decoder is %s, expected %s", actual, expected)
		}
	}
	for index := range 6 {
		addDecoder(time.Hour-time.Duration(index)*time.Minute, false)
	}
	downloads[0].isMisencoded = true // It is exempt until a rejection certificate exists.
	table.expireDecoders(time.Now(), func(header.Hash) bool { return false })
	requireDecoders("101111")
	table.expireDecoders(time.Now(), func(header.Hash) bool { return true })
	requireDecoders("001111")
	for range 6 {
		addDecoder(0, true)
	}
	requireDecoders("000011111111")
}
