package relay_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/light"
)

func TestNewNodeStartsAtTheFirstBlockCertifiedDuringItsDial(t *testing.T) {
	setDefaultLimits := func(c *relaytest.Cluster) { c.Network.MinBlockInterval, c.Network.BurstBlockCount = 2*time.Second, 8 }
	relaytest.RunCustomTest(t, setDefaultLimits, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlock(1)
		time.Sleep(answerDelay)
		dialEndsAt := time.Now().Add(time.Second)
		node, err := light.Start(light.Config{Network: c.Network, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			time.Sleep(time.Until(dialEndsAt))
			return c.Dial(ctx, network, address)
		}})
		c.RequireNoError(err)
		defer node.Close()
		time.Sleep(10 * time.Millisecond)
		var burst []storagetest.Block
		for index := range uint64(6) {
			burst = append(burst, c.NewBlock(2+index, 0))
			c.DisperseBlock(burst[index])
		}
		c.WaitForStatus(node, light.StatusAvailable, burst...)
		if firstHeight := node.GetStatus().FirstHeight; firstHeight != 2 {
			t.Errorf("first_height is %d, expected 2", firstHeight)
		}
	})
}

func TestRelayReportsCertificateAgesWithoutASubscription(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlock(1)
		time.Sleep(3 * time.Second)
		standby := connectStandby(t, c, 0)
		standby.sendMessages(&lightproto.GetAges{})
		if ages := waitForMessage[*lightproto.CertificateAges](standby).Ages; len(ages) != 1 || ages[0].Height != 1 || ages[0].Age < time.Second {
			t.Errorf("ages = %+v, expected about 3 s for height 1", ages)
		}
	})
}
