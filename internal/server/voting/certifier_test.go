package voting_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/transport"
)

// election is one header and 12 storage nodes that run only a Certifier. The quorum is 8.
type election struct {
	*storagetest.Cluster
	block       storagetest.Block
	rankedNodes []roster.NodeID
	isCertified atomic.Bool
}

func runElection(t *testing.T, test func(*testing.T, *election)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		e := &election{Cluster: storagetest.NewCluster(t, 12)}
		e.block = e.NewBlock(1, 0)
		e.rankedNodes = ranking.RankStorageNodes(12, e.block.Hash, 0)
		test(t, e)
	})
}

// startCertifiers starts nodes. Unless isHonest, they discard every vote.
func (e *election) startCertifiers(nodes []roster.NodeID, isHonest bool) map[roster.NodeID]*voting.Certifier {
	certifiers := make(map[roster.NodeID]*voting.Certifier)
	for _, node := range nodes {
		e.StartCustomNode(node, func(runtime *service.Runtime) []func(context.Context) error {
			certifiers[node] = voting.NewCertifier(runtime, voting.Hooks{
				AdmitHeader: func(header.Header) bool { return isHonest && !e.isCertified.Load() },
				OnCertificate: func(_ header.Header, certificate header.Certificate) {
					e.isCertified.Store(certificate.Verify(e.Network, e.block.Hash) == nil)
				},
			})
			return []func(context.Context) error{certifiers[node].Run}
		})
	}
	return certifiers
}

func (e *election) submitVotes(certifiers map[roster.NodeID]*voting.Certifier, signedHash header.Hash) {
	for node, certifier := range certifiers {
		certifier.SubmitVote(e.block.Header, header.SignVote(e.Keys[node], signedHash))
	}
}

func TestFaultFreeCertificationSendsFourMessagesPerVoter(t *testing.T) {
	runElection(t, func(t *testing.T, e *election) {
		e.submitVotes(e.startCertifiers(e.Storage, true), e.block.Hash)
		time.Sleep(time.Minute)
		const expectedCount = 12*4 - 4 // an aggregator sends nothing to itself
		if count := e.SumMetric("dasnet_vote_messages_total", e.Storage...); count != expectedCount || !e.isCertified.Load() {
			t.Errorf("%d messages, certified %t; expected %d and true", count, e.isCertified.Load(), expectedCount)
		}
	})
}

func TestVotesWidenPastMaliciousAggregators(t *testing.T) {
	runElection(t, func(t *testing.T, e *election) {
		malicious, honest := e.startCertifiers(e.rankedNodes[:4], false), e.startCertifiers(e.rankedNodes[4:], true)
		for node := range malicious {
			invalidVote := voting.VoteMessage{Header: e.block.Header, Vote: header.SignVote(e.Keys[node], header.Hash{1})}.Encode()
			for aggregator := range honest {
				e.GetRuntime(node).Mesh.Send(aggregator, voting.KindVote, transport.PriorityHigh, invalidVote)
			}
		}
		e.submitVotes(honest, e.block.Hash)
		time.Sleep(100 * time.Millisecond)
		if e.isCertified.Load() {
			t.Fatal("certified although every initial aggregator discards votes")
		}
		time.Sleep(150 * time.Millisecond)
		if !e.isCertified.Load() {
			t.Error("not certified after the first timeout")
		}
	})
}

func TestPausedAggregatorsCauseNoTimeoutAfterOneCertificate(t *testing.T) {
	runElection(t, func(t *testing.T, e *election) {
		e.startCertifiers(e.rankedNodes[:4], false)
		running := e.startCertifiers(e.rankedNodes[4:], true)
		aggregator := header.NewAggregator(e.Network, header.Hash{1})
		var previous header.Certificate
		for node := range running {
			var err error
			previous, err = aggregator.Add(node.Index, header.SignVote(e.Keys[node], header.Hash{1}))
			e.RequireNoError(err)
		}
		for _, certifier := range running {
			certifier.RecordCertificate(1, previous)
		}
		e.submitVotes(running, e.block.Hash)
		time.Sleep(10 * time.Millisecond)
		if !e.isCertified.Load() {
			t.Error("not certified before the first timeout")
		}
	})
}

func TestVotesAreResentWhenLinksReturn(t *testing.T) {
	runElection(t, func(t *testing.T, e *election) {
		certifiers := e.startCertifiers(e.rankedNodes[4:], true)
		e.Hub.Partition(e.rankedNodes[8:])
		e.submitVotes(certifiers, e.block.Hash)
		time.Sleep(5 * time.Minute)
		if e.isCertified.Load() {
			t.Fatal("certified during the partition")
		}
		e.Hub.Heal()
		time.Sleep(100 * time.Millisecond)
		if !e.isCertified.Load() {
			t.Error("not certified after the partition healed")
		}
	})
}

func TestPendingVotesAreBounded(t *testing.T) {
	runElection(t, func(t *testing.T, e *election) {
		certifier, blockHeader := e.startCertifiers(e.Storage[:1], true)[e.Storage[0]], e.block.Header
		for ; blockHeader.Height < 2*voting.MaxHeaderCount; blockHeader.Height++ {
			certifier.SubmitVote(blockHeader, header.Vote{})
		}
		if _, hasLowest := certifier.CancelHeader(e.block.Hash); hasLowest || certifier.CountPendingVotes() != voting.MaxHeaderCount {
			t.Errorf("%d pending votes, lowest height kept %t", certifier.CountPendingVotes(), hasLowest)
		}
	})
}
