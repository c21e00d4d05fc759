package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/light"
)

func TestRejectedHeadersDoNotFillAHeight(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		const rejectedCount = 25 // More than all slots of a height, on servers and on light nodes.
		node := c.StartLightNode(light.Config{})
		var last storagetest.Block
		for variant := range rejectedCount {
			last = disperseHiddenRoot(c, 1, 1000+variant)
			requireRejection(t, node, last, anyEvidence, time.Second)
		}
		requireRejection(t, c.StartLightNode(light.Config{}), last, anyEvidence, time.Second)
		requireRejection(t, node, disperseHiddenRoot(c, 1, unprovableBlockLength), light.EvidenceCertificate, time.Second)
		valid := c.CertifyBlock(2)
		c.WaitForStatus(node, light.StatusAvailable, valid)

		c.StopNodes(c.Relays[0])
		c.StartRelays(c.Relays[0])
		standby := connectStandby(t, c, 0)
		standby.exchangeMessages(&lightproto.GetRecord{HeaderHash: last.Hash})
		if notices := listOfferedProofs(standby); len(notices) == 0 || notices[len(notices)-1].HeaderHash != last.Hash {
			t.Errorf("a restarted relay sent the notices %v, expected the last for header %s", notices, last.Hash)
		}
	})
}

func TestProofsAreDeliveredAtAFullHeight(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.StopNodes(c.Storage[:3]...)
		var last storagetest.Block
		for variant := range 25 {
			last = disperseHiddenRoot(c, 1, 1000+variant)
			requireRejection(t, node, last, light.EvidenceFraudProof, time.Second)
		}
		requireRejection(t, c.StartLightNode(light.Config{}), last, light.EvidenceFraudProof, time.Second)
	})
}

func fillHeightWithRejectedHeaders(c *relaytest.Cluster) {
	for variant := range 6 {
		disperseHiddenRoot(c, 1, 1000+variant)
	}
	time.Sleep(time.Second)
}

func countRejectedHeaders(client *rawClient) int {
	hashes := map[header.Hash]bool{}
	for _, notice := range listReceived[*lightproto.FraudNotice](client) {
		hashes[notice.HeaderHash] = true
	}
	for _, rejection := range listReceived[*lightproto.Rejection](client) {
		hashes[rejection.Header.Hash()] = true
	}
	return len(hashes)
}

func TestReturningRelayLearnsTheRejectionsOfAFullHeight(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		fillHeightWithRejectedHeaders(c)
		c.StopNodes(c.Relays[0])
		disperseHiddenRoot(c, 1, 2000)
		disperseHiddenRoot(c, 1, unprovableBlockLength)
		time.Sleep(time.Second)
		c.StartRelays(c.Relays[0])
		time.Sleep(time.Second)
		standby := connectStandby(t, c, 0)
		time.Sleep(time.Second)
		if count := countRejectedHeaders(standby); count != 8 {
			t.Errorf("evidence against %d headers, expected 8", count)
		}
	})
}

func TestRestartedRelaysGreetWithTheRejectionsOfAFullHeight(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		fillHeightWithRejectedHeaders(c)
		misencoded := disperseHiddenRoot(c, 1, 2000)
		time.Sleep(100 * time.Millisecond)
		c.StopNodes(c.Relays...)
		c.StartRelays(c.Relays...)
		c.RequireNoError(checkRejection(c.StartLightNode(light.Config{}), misencoded))
	})
}

// checkMissedRejections requires a relay that was down during a series of rejections at one height to greet with all of them after timeout.
func checkMissedRejections(t *testing.T, c *relaytest.Cluster, rejectedCount int, timeout time.Duration) error {
	c.StopNodes(c.Relays[0])
	for variant := range rejectedCount {
		disperseHiddenRoot(c, 1, 1000+variant)
		time.Sleep(c.Network.MinBlockInterval)
	}
	c.StopNodes(c.Relays[2:]...)
	c.StartRelays(c.Relays[0])
	time.Sleep(timeout)
	standby := connectStandby(t, c, 0)
	time.Sleep(time.Second)
	if count := countRejectedHeaders(standby); count != rejectedCount {
		return fmt.Errorf("evidence against %d headers after %v, expected %d", count, timeout, rejectedCount)
	}
	return nil
}

func useSmallestBurst(c *relaytest.Cluster) {
	useDefaultRateLimits(c)
	c.Network.BurstBlockCount = 1
}

// creditedProofCount is the number of missed proofs that a restarted relay takes without tokens.
const creditedProofCount = 32

// runWithEachEvidence runs test with a rejection quorum, and with only fraud proofs.
func runWithEachEvidence(t *testing.T, configure func(*relaytest.Cluster), test func(*testing.T, *relaytest.Cluster)) {
	for name, stoppedCount := range map[string]int{"certificates": 0, "proofs": 3} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunCustomTest(t, configure, func(t *testing.T, c *relaytest.Cluster) {
				c.StopNodes(c.Storage[len(c.Storage)-stoppedCount:]...)
				test(t, c)
			})
		})
	}
}

func TestRestartedRelayLearnsTheRejectionsOfItsDowntimeAtOnce(t *testing.T) {
	for _, rejectedCount := range []int{12, creditedProofCount} {
		t.Run(fmt.Sprint(rejectedCount), func(t *testing.T) {
			runWithEachEvidence(t, useSmallestBurst, func(t *testing.T, c *relaytest.Cluster) {
				c.RequireNoError(checkMissedRejections(t, c, rejectedCount, 3*time.Second))
			})
		})
	}
}

func TestReturningRelayLearnsMoreRejectionsThanOneBurst(t *testing.T) {
	runWithEachEvidence(t, useSmallestBurst, func(t *testing.T, c *relaytest.Cluster) {
		c.RequireNoError(checkMissedRejections(t, c, creditedProofCount+12, 35*time.Second))
	})
}

func TestKnownIssueReturningRelayLearnsRejectionsOnlyAtTheRateLimit(t *testing.T) {
	relaytest.RunCustomTest(t, useSmallestBurst, func(t *testing.T, c *relaytest.Cluster) {
		c.StopNodes(c.Storage[:3]...)
		knownissuetest.ExpectFailure(t, checkMissedRejections(t, c, creditedProofCount+12, rejectionDeadline))
	})
}
