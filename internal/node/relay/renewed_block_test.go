package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
)

// A wallet of an earlier release calls every height up to Status.Pruned pruned.
func TestStatusShowsARenewedBlockToWalletsOfEarlierReleases(t *testing.T) {
	const retention = 20 * time.Second
	relaytest.RunCustomTest(t, func(c *relaytest.Cluster) { c.Network.Retention = retention }, func(t *testing.T, c *relaytest.Cluster) {
		renewed := c.CertifyBlock(1)
		c.CertifyBlock(2)
		time.Sleep(retention * 3 / 4)
		c.RequireNoError(c.ConfirmBlock(t.Context(), renewed))
		time.Sleep(retention / 2)
		c.WaitForCustody(renewed, c.Storage...)
		var violation error
		if status := connectStandby(t, c, 0).pollStatus(); status.Pruned >= renewed.Header.Height {
			violation = fmt.Errorf("the pruned height %d covers the retained height %d", status.Pruned, renewed.Header.Height)
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}
