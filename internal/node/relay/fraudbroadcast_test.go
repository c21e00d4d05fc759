package relay_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

// listOfferedProofs returns a notice for each FraudNotice that client has received, and then for each Rejection that names a proof.
func listOfferedProofs(client *rawClient) []*lightproto.FraudNotice {
	notices := listReceived[*lightproto.FraudNotice](client)
	for _, rejection := range listReceived[*lightproto.Rejection](client) {
		if rejection.ProofSize > 0 {
			notices = append(notices, &lightproto.FraudNotice{Height: rejection.Header.Height, HeaderHash: rejection.Header.Hash(), ProofSize: rejection.ProofSize})
		}
	}
	return notices
}

func waitForOfferedProof(client *rawClient) *lightproto.FraudNotice {
	client.cluster.WaitUntil("the client is offered a proof", func() bool { return len(listOfferedProofs(client)) > 0 })
	return listOfferedProofs(client)[0]
}

// requireNoticeAndProof waits for the notice of rejected, then requests and verifies the proof.
func requireNoticeAndProof(t *testing.T, client *rawClient, rejected storagetest.Block) {
	t.Helper()
	notice := waitForOfferedProof(client)
	if notice.Height != rejected.Header.Height || notice.HeaderHash != rejected.Hash {
		t.Fatalf("notice %+v, expected height %d and hash %v", notice, rejected.Header.Height, rejected.Hash)
	}
	client.exchangeMessages(&lightproto.GetFraudParts{
		HeaderHash: notice.HeaderHash, PartCount: lightproto.CountFraudParts(notice.ProofSize),
	})
	var received []byte
	for _, part := range listReceived[*lightproto.FraudPart](client) {
		received = append(received, part.Data...)
	}
	proof, hasHeader := bytes.CutPrefix(received, rejected.Header.Append(nil))
	if !hasHeader || len(proof) != notice.ProofSize {
		t.Fatalf("parts hold %d bytes, expected the header and %d", len(received), notice.ProofSize)
	}
	client.cluster.RequireNoError(square.VerifyFraudProof(rejected.Header.Commitment, proof))
}

func TestEveryConnectionGetsANoticeAndTheProofOnlyOnRequest(t *testing.T) {
	for name, stoppedCount := range map[string]int{"in a certificate": 0, "without a quorum": 3} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) { checkNoticesAndProofs(t, c, stoppedCount) })
		})
	}
}

func checkNoticesAndProofs(t *testing.T, c *relaytest.Cluster, stoppedCount int) {
	clients := []*rawClient{connectRawClient(t, c, 0), connectStandby(t, c, 0)}
	c.StopNodes(c.Storage[:stoppedCount]...)
	rejected := disperseHiddenRoot(c, 1, 1000)
	waitForOfferedProof(clients[0])
	time.Sleep(2 * time.Second)
	for _, client := range clients {
		noticeCount := len(listOfferedProofs(client))
		partCount := len(listReceived[*lightproto.FraudPart](client))
		if noticeCount != 1 || partCount != 0 {
			t.Fatalf("%d notices and %d parts without a request, expected 1 and 0", noticeCount, partCount)
		}
		requireNoticeAndProof(t, client, rejected)
		client.exchangeMessages(&lightproto.GetFraudParts{HeaderHash: rejected.Hash, FirstIndex: 200, PartCount: 1})
		if !client.isClosed.Load() {
			t.Error("the connection is open after a request for a missing part, expected it closed")
		}
	}
}

// runRestartTests runs test twice. Its restartRelay leaves relay 0 either only its disk or only its peers.
func runRestartTests(t *testing.T, test func(t *testing.T, c *relaytest.Cluster, restartRelay func())) {
	for name, removeSource := range map[string]func(*relaytest.Cluster){
		"from its disk":  func(c *relaytest.Cluster) { c.StopNodes(c.ListNodes()...) },
		"from its peers": func(c *relaytest.Cluster) { c.RemovePath("", c.Relays[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				test(t, c, func() {
					c.StopNodes(c.Relays[0])
					removeSource(c)
					c.StartRelays(c.Relays[0])
				})
			})
		})
	}
}

func TestRestartedRelaySendsTheNoticeAndTheProof(t *testing.T) {
	runRestartTests(t, func(t *testing.T, c *relaytest.Cluster, restartRelay func()) {
		subscriber := connectRawClient(t, c, 0)
		rejected := c.NewMisencodedBlock(1)
		c.DisperseBlock(rejected)
		c.CertifyBlock(2)
		waitForOfferedProof(subscriber)
		restartRelay()
		requireNoticeAndProof(t, connectStandby(t, c, 0), rejected)
	})
}

func TestRejectedBlockHasNoAnnouncementAndNoSamples(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		rejected := c.NewMisencodedBlock(1)
		links.forgeReply(rejected) // The entry holds it until it knows the header.
		c.DisperseBlock(rejected)
		waitForOfferedProof(client)
		links.forgeReply(rejected)
		client.exchangeMessages(&lightproto.GetHeaders{Heights: firstSpan})
		client.exchangeMessages(&lightproto.GetRecord{HeaderHash: rejected.Hash})

		undecided := c.NewBlock(2, 0)
		publishRecord(c, 0, undecided, nil)
		links.forgeReply(undecided)
		time.Sleep(answerDelay)
		announcements := listReceived[*lightproto.Announcement](client)
		if len(announcements) != 1 || announcements[0].Header != undecided.Header {
			t.Errorf("%d announcements, expected only that of the undecided block", len(announcements))
		}
		rejectedCount := len(client.listReplies(circuit, rejected.Hash))
		undecidedCount := len(client.listReplies(circuit, undecided.Hash))
		if rejectedCount != 0 || undecidedCount != 1 {
			t.Errorf("%d replies for the rejected block and %d for the other, expected 0 and 1",
				rejectedCount, undecidedCount)
		}
	})
}
