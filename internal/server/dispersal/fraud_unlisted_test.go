package dispersal

import (
	"testing"

	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/square"
)

func TestRejectedHeaderOfAFullHeightIsListedOnlyOnceItIsCertified(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		n := c.nodes[0]
		var last testBlock
		for variant := range byte(admission.MaxHeadersPerHeight + 2) {
			geometry, cells, err := square.ExtendCells(generateBytes(smallBlockLength, variant))
			requireNoError(t, err)
			cells[len(cells)-1] ^= 1
			last = c.signSquare(1, square.CommitCells(geometry, cells))
			n.PublishFraud(last.header, proveFraud(t, last))
		}
		if !last.isRejectedBy(n) || n.countRecords() != admission.MaxHeadersPerHeight {
			t.Fatalf("rejected: %t with %d listed records, expected true and %d", last.isRejectedBy(n), n.countRecords(), admission.MaxHeadersPerHeight)
		}
		n.PublishCertificate(last.hash, c.certifyHeader(last.header).Certificate)
		if record, _ := n.ledger.Get(last.hash); !record.Rejected || n.ledger.Head() != 1 || n.countRecords() != admission.MaxHeadersPerHeight+1 {
			t.Errorf("rejected: %t with head %d and %d listed records after the certificate", record.Rejected, n.ledger.Head(), n.countRecords())
		}
	})
}
