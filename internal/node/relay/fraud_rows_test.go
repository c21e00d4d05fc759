package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

// decoderRestart describes a hidden root that half of the storage nodes miss, because they are stopped or paused.
// All servers restart restartDelay later.
type decoderRestart struct {
	isHeightFull, isPaused bool
	restartDelay           time.Duration
}

func (test decoderRestart) checkRejection(c *relaytest.Cluster) error {
	for variant := byte(0); test.isHeightFull && variant < 6; variant++ {
		sendRows(c, c.NewBlock(1, variant), 1)
		time.Sleep(time.Second)
	}
	if test.isPaused {
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Storage[:3]})
	} else {
		c.StopNodes(c.Storage[:3]...)
	}
	hidden := disperseHiddenRoot(c, 1, unprovableBlockLength)
	time.Sleep(test.restartDelay)
	c.StopNodes(c.Relays...)
	c.StopNodes(c.Storage[3:]...)
	if test.isPaused {
		c.StopNodes(c.Storage[:3]...)
		c.Hub.SetConditions(transporttest.Conditions{})
	}
	c.StartNodes(c.Storage...)
	c.StartRelays(c.Relays...)
	return checkRejection(c.StartLightNode(light.Config{}), hidden)
}

func TestHiddenRootIsRejectedIfItsDecodersRestartBeforeAQuorumReturns(t *testing.T) {
	for name, test := range map[string]decoderRestart{
		"stopped quorum": {restartDelay: time.Second},
		"paused quorum":  {restartDelay: time.Second + rejectionDeadline, isPaused: true},
		"full height":    {restartDelay: time.Second, isHeightFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(_ *testing.T, c *relaytest.Cluster) { c.RequireNoError(test.checkRejection(c)) })
		})
	}
}

func TestKnownIssueHiddenRootIsNotRejectedIfItsRowsWereNotStored(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		knownissuetest.ExpectFailure(t, decoderRestart{restartDelay: time.Second, isPaused: true}.checkRejection(c))
	})
}
