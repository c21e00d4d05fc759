package schnorrround

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/experiments/owncrypto/schnorr"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

type sentMessage struct {
	from, to roster.NodeID
	kind     transport.Kind
	payload  []byte
}

// filteredMesh discards the outgoing messages for which isDiscarded is true.
type filteredMesh struct {
	transport.Mesh
	isDiscarded func(sentMessage) bool
}

func (m filteredMesh) Send(to roster.NodeID, kind transport.Kind, priority transport.Priority, parts ...[]byte) bool {
	return m.isDiscarded(sentMessage{m.Self(), to, kind, slices.Concat(parts...)}) || m.Mesh.Send(to, kind, priority, parts...)
}

// schnorrCluster has 6 storage nodes that run only a Node, and a relay that
// records Schnorr certificates. The quorum is 4. firstVoter always votes first.
type schnorrCluster struct {
	*storagetest.Cluster
	nodes map[roster.NodeID]*Node
	// intercepted receives, instead of their recipients, the messages of interceptedKind whose signer is firstVoter.
	interceptedKind transport.Kind
	intercepted     chan sentMessage

	schnorrNetwork      *Network
	schnorrKeys         []*schnorr.PrivateKey
	schnorrCertificates sync.Map // From header.Hash to Certificate.
}

var firstVoter = roster.NodeID{Role: roster.RoleStorage}

func runSchnorrTest(t *testing.T, interceptedKind transport.Kind, test func(*testing.T, *schnorrCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &schnorrCluster{
			Cluster: storagetest.NewCluster(t, 6), nodes: make(map[roster.NodeID]*Node),
			interceptedKind: interceptedKind, intercepted: make(chan sentMessage, 1000),
		}
		var publicKeys []*schnorr.PublicKey
		for index := range c.Storage {
			c.schnorrKeys = append(c.schnorrKeys, schnorr.GenerateKey())
			publicKeys = append(publicKeys, c.schnorrKeys[index].DerivePublicKey())
		}
		c.schnorrNetwork = &Network{c.Network, schnorr.NewKeySet(publicKeys)}
		for _, node := range c.Storage {
			c.StartCustomNode(node, c.createNode)
		}
		c.StartCustomNode(c.Relays[0], func(runtime *service.Runtime) []func(context.Context) error {
			runtime.Mesh.Handle(KindSchnorrCertificate, MaxMessageSize, func(from roster.NodeID, payload []byte) error {
				hash, certificate, err := DecodeSchnorrCertificate(slices.Clone(payload))
				if err != nil || !c.schnorrNetwork.VerifyCertificate(hash, certificate) {
					t.Errorf("%s sent the invalid certificate %x", from, payload)
				}
				c.schnorrCertificates.LoadOrStore(hash, certificate)
				return nil
			})
			return nil
		})
		test(t, c)
	})
}

func (c *schnorrCluster) createNode(runtime *service.Runtime) []func(context.Context) error {
	runtime.Mesh = filteredMesh{runtime.Mesh, c.interceptMessage}
	c.nodes[runtime.Self] = NewNode(&Runtime{runtime, c.schnorrNetwork, c.schnorrKeys[runtime.Self.Index]})
	return nil
}

func (c *schnorrCluster) interceptMessage(message sentMessage) bool {
	signer := message.from
	if message.kind == KindChallenge {
		signer = message.to
	}
	if message.kind != c.interceptedKind || signer != firstVoter {
		return false
	}
	c.intercepted <- message
	return true
}

func (c *schnorrCluster) drainIntercepted() (messages []sentMessage) {
	for len(c.intercepted) > 0 {
		messages = append(messages, <-c.intercepted)
	}
	return messages
}

func (c *schnorrCluster) deliverMessages(messages ...sentMessage) {
	for _, message := range messages {
		c.GetRuntime(message.from).Mesh.(filteredMesh).Mesh.Send(message.to, message.kind, transport.PriorityHigh, message.payload)
	}
	time.Sleep(time.Millisecond)
}

// submitVotes lets voters vote in order for a new header.
func (c *schnorrCluster) submitVotes(height uint64, voters []roster.NodeID) header.Hash {
	block := c.NewBlock(height, 0)
	for _, node := range voters {
		c.nodes[node].Vote(block.Header)
		time.Sleep(time.Millisecond)
	}
	return block.Hash
}

func (c *schnorrCluster) hasSchnorrCertificate(hash header.Hash) bool {
	_, found := c.schnorrCertificates.Load(hash)
	return found
}

func (c *schnorrCluster) countDrops(reason string) int {
	return c.SumMetric(`dasnet_dropped_total{reason="`+reason+`"}`, c.Storage...)
}

func TestEachAggregatorChallengesFaultySignerOnce(t *testing.T) {
	for name, test := range map[string]struct {
		handleShares         func(*schnorrCluster, []sentMessage)
		expectedFailureCount int
	}{
		"missing share": {func(*schnorrCluster, []sentMessage) { time.Sleep(5 * time.Second) }, 5},
		"invalid share": {func(c *schnorrCluster, shares []sentMessage) {
			for _, share := range shares {
				share.payload[len(share.payload)-schnorr.ShareSize] ^= 1
			}
			c.deliverMessages(shares...)
		}, 5},
		"late share": {func(c *schnorrCluster, shares []sentMessage) {
			time.Sleep(time.Second)
			c.deliverMessages(shares...)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSchnorrTest(t, KindShare, func(t *testing.T, c *schnorrCluster) {
				challengeCount := 0
				for height := uint64(1); height <= 20; height++ {
					hash := c.submitVotes(height, c.Storage)
					shares := c.drainIntercepted()
					if challengeCount += len(shares); len(shares) == 0 && !c.hasSchnorrCertificate(hash) {
						t.Errorf("height %d has no Schnorr certificate although the faulty signer was excluded", height)
					}
					test.handleShares(c, shares)
				}
				if failureCount := c.countDrops("schnorr_attempt_failed"); challengeCount != 5 || failureCount != test.expectedFailureCount {
					t.Errorf("%d challenges and %d failed attempts, expected 5 and %d", challengeCount, failureCount, test.expectedFailureCount)
				}
			})
		})
	}
}

func TestFailedSignerIsChallengedWhenQuorumNeedsIt(t *testing.T) {
	runSchnorrTest(t, KindShare, func(t *testing.T, c *schnorrCluster) {
		height := uint64(1)
		for ; c.countDrops("schnorr_attempt_failed") < 5; height++ {
			c.submitVotes(height, c.Storage)
			time.Sleep(5 * time.Second)
		}
		c.drainIntercepted()
		hash := c.submitVotes(height, c.Storage[:4])
		time.Sleep(time.Second)
		shares := c.drainIntercepted()
		if c.deliverMessages(shares...); len(shares) < 3 || !c.hasSchnorrCertificate(hash) {
			t.Errorf("%d shares, expected one per remote aggregator and a Schnorr certificate", len(shares))
		}
	})
}

func TestSignerAnswersOneChallengePerNonce(t *testing.T) {
	runSchnorrTest(t, KindChallenge, func(t *testing.T, c *schnorrCluster) {
		hash := c.submitVotes(1, c.Storage)
		original := <-c.intercepted
		flipBit := func(offset int) sentMessage {
			changed := original
			changed.payload = slices.Clone(original.payload)
			changed.payload[offset] ^= 1 << 5
			return changed
		}
		for _, step := range []struct {
			description          string
			challenge            sentMessage
			expectedRefusalCount int
		}{
			{"a header without a vote", flipBit(1), 1},
			{"the original", original, 1},
			{"a replay", original, 2},
			{"an additional signer", flipBit(len(original.payload) - 1), 3},
		} {
			c.deliverMessages(step.challenge)
			if count := c.countDrops("challenge_without_nonce"); count != step.expectedRefusalCount {
				t.Fatalf("%d refusals after %s, expected %d", count, step.description, step.expectedRefusalCount)
			}
		}
		if !c.hasSchnorrCertificate(hash) {
			t.Error("no Schnorr certificate after the original challenge")
		}
	})
}

func TestNonceDoesNotSurviveRestart(t *testing.T) {
	runSchnorrTest(t, KindChallenge, func(t *testing.T, c *schnorrCluster) {
		c.submitVotes(1, c.Storage)
		challenges := c.drainIntercepted()
		c.StopNodes(firstVoter)
		c.StartCustomNode(firstVoter, c.createNode)
		if c.deliverMessages(challenges[0]); c.countDrops("challenge_without_nonce") != 1 {
			t.Error("the restarted node did not refuse a challenge for its earlier nonce")
		}
		c.submitVotes(1, c.Storage[:1])
		if c.deliverMessages(challenges[1]); c.countDrops("schnorr_attempt_failed") != 1 {
			t.Error("the share after a second vote matches the nonce of the first")
		}
	})
}
