package voting_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
)

func TestEvictedVotesAreSentAgainWhenTheQuorumReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const headerCount = voting.MaxHeaderCount + 8
		cluster := storagetest.NewCluster(t, 6)
		blockHeader := cluster.NewBlock(1, 0).Header
		var certifiedHashes sync.Map
		isPending := func(h header.Header) bool {
			_, isCertified := certifiedHashes.Load(h.Hash())
			return !isCertified
		}
		for _, node := range cluster.Storage[:cluster.Network.Quorum()] {
			var certifier *voting.Certifier
			cluster.StartCustomNode(node, func(runtime *service.Runtime) []func(context.Context) error {
				certifier = voting.NewCertifier(runtime, voting.Hooks{
					AdmitHeader:   isPending,
					OnCertificate: func(h header.Header, _ header.Certificate) { certifiedHashes.Store(h.Hash(), true) },
				})
				return []func(context.Context) error{certifier.Run, func(ctx context.Context) error {
					timing.RunPeriodically(ctx, time.Second, func() {
						certifiedHashes.Range(func(hash, _ any) bool {
							certifier.CancelHeader(hash.(header.Hash))
							return true
						})
					})
					return nil
				}}
			})
			for blockHeader.Height = 1; blockHeader.Height <= headerCount; blockHeader.Height++ {
				certifier.SubmitVote(blockHeader, header.SignVote(cluster.Keys[node], blockHeader.Hash()))
			}
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		for blockHeader.Height = 1; blockHeader.Height <= headerCount; blockHeader.Height++ {
			if isPending(blockHeader) {
				t.Fatalf("height %d is not certified, although a quorum has voted", blockHeader.Height)
			}
		}
	})
}
