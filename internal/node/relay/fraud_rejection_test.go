package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

// With a hidden root, the only fraud proof is as long as the block, and exists up to 1 MiB.
const largeProofBlockLength, unprovableBlockLength = 512 << 10, 1<<20 + 1

// disperseHiddenRoot sends every server half of the rows of a block with a wrong column root, and no root list.
func disperseHiddenRoot(c *relaytest.Cluster, height uint64, blockLength int) storagetest.Block {
	extended, err := square.Extend(make([]byte, blockLength))
	c.RequireNoError(err)
	roots := &square.RootList{Rows: extended.RootList().Rows, Columns: slices.Clone(extended.RootList().Columns)}
	roots.Columns[3][0] ^= 1
	signed := header.Sign(c.Network, c.Keys[c.Producer], height, roots.ComputeCommitment(extended.Geometry()))
	for rowIndex := range extended.Geometry().K {
		sendToServers(c, dispersalproto.KindRows, dispersalproto.EncodeRows(signed, 0, extended.HalfRow(rowIndex)))
	}
	return storagetest.Block{Header: signed, Hash: signed.Hash()}
}

func sendToServers(c *relaytest.Cluster, kind transport.Kind, payload []byte) {
	for _, server := range slices.Concat(c.Storage, c.Relays) {
		c.GetRuntime(c.Producer).Mesh.Send(server, kind, transport.PriorityLow, payload)
	}
}

// anyEvidence suits a node that may be dialing, because a greeting offers a proof without waiting for a certificate.
const anyEvidence light.Evidence = ""

// requireRejection fails unless node rejects block on the expected evidence within timeout.
func requireRejection(t *testing.T, node *light.Node, block storagetest.Block, expected light.Evidence, timeout time.Duration) {
	t.Helper()
	time.Sleep(timeout)
	if verdict := node.GetHeaderVerdict(block.Hash); verdict.Status != light.StatusRejected || (expected != anyEvidence && verdict.Evidence != expected) {
		t.Fatalf("verdict %+v after %v, expected a rejection with evidence %q", verdict, timeout, expected)
	}
}

func TestVerdictRestsOnTheCheapestEvidenceThatExists(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		time.Sleep(10 * time.Second) // The node finishes its dials.
		compact := c.NewMisencodedBlock(1)
		c.DisperseBlock(compact)
		requireRejection(t, node, compact, light.EvidenceCertificate, time.Second)

		c.StopNodes(c.Storage[:2]...)
		requireRejection(t, node, disperseHiddenRoot(c, 2, unprovableBlockLength), light.EvidenceCertificate, time.Second)
		requireRejection(t, node, disperseHiddenRoot(c, 3, largeProofBlockLength), light.EvidenceCertificate, 10*time.Second)
		if downloadBytes := node.GetStatus().DownloadBytes; downloadBytes > largeProofBlockLength/10 {
			t.Errorf("downloaded %d bytes, expected no part of the large proof", downloadBytes)
		}

		c.StopNodes(c.Storage[2])
		requireRejection(t, node, disperseHiddenRoot(c, 4, largeProofBlockLength), light.EvidenceFraudProof, 5*time.Second)
		if downloadBytes := node.GetStatus().DownloadBytes; downloadBytes > largeProofBlockLength*6/5 {
			t.Errorf("downloaded %d bytes, expected one copy of the large proof", downloadBytes)
		}
	})
}

func TestProofFollowsAfterOneSecondIfTheStorageNodesDoNotVote(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Storage[:3]})
		requireRejection(t, node, disperseHiddenRoot(c, 1, 1000), light.EvidenceFraudProof, 1200*time.Millisecond)
	})
}

func TestProofFollowsAtOnceIfTheBlockHasAStorageCertificate(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		misencoded := c.NewMisencodedBlock(1)
		for relayIndex := range c.Relays {
			publishRecord(c, relayIndex, misencoded, headertest.Certify(t, c.Network, c.Keys, misencoded.Hash))
		}
		discloseBlock(c, misencoded)
		requireRejection(t, node, misencoded, light.EvidenceFraudProof, 100*time.Millisecond)
	})
}

func TestRejectionIsCertifiedOnceAPartitionHeals(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		hidden := disperseHiddenRoot(c, 1, unprovableBlockLength)
		time.Sleep(100 * time.Millisecond)
		c.Hub.Partition(c.Storage[:3])
		time.Sleep(10 * time.Second)
		if verdict := node.GetHeaderVerdict(hidden.Hash); verdict.Status != light.StatusUnknown {
			t.Fatalf("verdict %+v without a storage quorum, expected unknown", verdict)
		}
		c.Hub.Heal()
		c.WaitForStatus(node, light.StatusRejected, hidden)
	})
}

func TestRestartedRelayGreetsWithTheRejectionCertificate(t *testing.T) {
	runRestartTests(t, func(t *testing.T, c *relaytest.Cluster, restartRelay func()) {
		standby := connectStandby(t, c, 0)
		hidden := disperseHiddenRoot(c, 1, unprovableBlockLength)
		waitForMessage[*lightproto.Rejection](standby)
		c.RestartWithout("unused", c.Storage...) // Their votes are lost, so the certificate cannot be created again.
		restartRelay()
		c.RequireNoError(waitForMessage[*lightproto.Rejection](connectStandby(t, c, 0)).Certificate.Verify(c.Network, hidden.Hash))
	})
}

func TestServersNeitherVoteAgainstAValidBlockNorForwardItsRejection(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		standby := connectStandby(t, c, 0)
		valid, withheld := c.CertifyBlock(1), c.NewBlock(2, 0)
		for _, block := range []storagetest.Block{valid, withheld} {
			forged := ledger.Record{Header: block.Header, RejectionCertificate: headertest.Reject(t, c.Network, c.Keys, block.Hash)}
			time.Sleep(time.Second)
			sendToServers(c, dispersalproto.KindRecord, dispersalproto.EncodeRecord(forged))
			time.Sleep(10 * time.Second)
			requireNoRejectionVote(t, c, block.Hash, slices.Concat(c.Storage, c.Relays[1:]))
		}
		if rejections := listReceived[*lightproto.Rejection](standby); len(rejections) != 1 || rejections[0].Header != withheld.Header {
			t.Errorf("%d rejections were forwarded, expected only that of the block which the relay never saw", len(rejections))
		}
		c.WaitForStatus(c.StartLightNode(light.Config{}), light.StatusAvailable, valid)
	})
}

func requireNoRejectionVote(t *testing.T, c *relaytest.Cluster, hash header.Hash, servers []roster.NodeID) {
	t.Helper()
	for _, server := range servers {
		vote, err := c.GetRuntime(c.Relays[0]).Mesh.Request(
			t.Context(), server, voting.KindGetRejectionVote, dispersalproto.EncodeHash(hash), header.VoteSize)
		if err != nil || len(vote) > 0 {
			t.Fatalf("%s answered with %d bytes and error %v, expected an empty reply", server, len(vote), err)
		}
	}
}

func TestServersRefuseAJointCertificateAsARejection(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		standby, block := connectStandby(t, c, 0), c.NewBlock(1, 0)
		relabelled := header.RejectionCertificate(headertest.CertifyJoint(t, c.Network, c.Keys, block.Hash))
		sendToServers(c, dispersalproto.KindRecord, dispersalproto.EncodeRecord(ledger.Record{Header: block.Header, RejectionCertificate: relabelled}))
		time.Sleep(5 * time.Second)
		if count := len(listReceived[*lightproto.Rejection](standby)); count > 0 {
			t.Errorf("%d rejections were forwarded, expected none", count)
		}
	})
}
