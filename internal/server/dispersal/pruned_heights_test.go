package dispersal

import (
	"strconv"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestEmptyDiskFetchesRecordsBelowThePrunedHeightBeforeReady(t *testing.T) {
	const retention = 20 * time.Second
	for _, recordCount := range []int{headersync.MaxExceptionCount - 1, headersync.MaxExceptionCount + 1} {
		t.Run(strconv.Itoa(recordCount), func(t *testing.T) {
			runConfiguredCluster(t, 6, func(network *roster.Network) { network.Retention = retention }, func(t *testing.T, c *cluster) {
				mergeRecord := func(height int) {
					record := ledger.Record{ShardRoots: new(square.ShardRoots)}
					commitment := square.Commitment{BlockLength: smallBlockLength, RowRoot: record.ShardRoots.ComputeRowRoot()}
					record.Header = header.Sign(c.network, c.keys[producerID], uint64(height), commitment)
					record.Certificate = c.certifyHeader(record.Header).Certificate
					for _, n := range c.nodes {
						_, _, err := n.ledger.Merge(record, nil)
						requireNoError(t, err)
					}
				}
				mergeRecord(3 * recordCount)
				time.Sleep(retention - time.Second)
				for index := range recordCount {
					mergeRecord(2*index + 1)
				}
				mergeRecord(3*recordCount + 1)
				time.Sleep(4 * time.Second)
				c.waitForNodes("pruned", time.Second, func(n *testNode) bool {
					return n.ledger.PrunedHeight() == uint64(3*recordCount) && n.countRecords() == recordCount+1
				})
				stopped, ids := c.excludeNodes(1)
				stopped[0].stop()
				n := c.startNode(ids[0], t.TempDir())
				<-n.Ready()
				if count := len(n.ledger.ListSummaries(1, uint64(2*recordCount), 2*recordCount)); count != recordCount {
					t.Errorf("%v is ready with %d records below the pruned height, expected %d", ids[0], count, recordCount)
				}
			})
		})
	}
}
