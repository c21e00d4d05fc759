package transition_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/agreement"
	"github.com/baltra/dasnet/internal/server/chainstore"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/transition"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

// waitForLink extends c.Chain by the link that members learn, and requires that they agree.
func waitForLink(t *testing.T, c *clustertest.Cluster, members ...roster.Member) *roster.Network {
	t.Helper()
	outgoing := c.Chain.Latest().Epoch
	for _, member := range members {
		store := c.GetProcess(member).Host.Chain
		c.WaitUntil("the "+member.Role.String()+" at "+member.Address+" has the link", func() bool { return store.GetProgress().LatestEpoch > outgoing })
		chain, _ := store.Get()
		var err error
		c.Chain, err = c.Chain.Extend(chain.ListLinks(outgoing)[0])
		c.RequireNoError(err)
	}
	return c.Chain.Latest()
}

func TestLostThirdOfEachRoleIsReplaced(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, blocks []clustertest.Block) {
		root := c.Chain.Root()
		c.Stop(slices.Concat(root.Storage[:2], root.Relays[:2])...)
		next := c.Change(epochtest.Edit{
			Lose: slices.Concat(root.ListNodes(roster.RoleStorage)[:2], root.ListNodes(roster.RoleRelay)[:2]),
			Add:  []roster.Role{roster.RoleStorage, roster.RoleStorage, roster.RoleRelay, roster.RoleRelay}, LeadHeights: leadHeights,
		})
		requireReadable(t, c, append(blocks, c.CertifyBlocks(3, next.FirstHeight)...)...)
	})
}

func TestClosedEpochWithLostThirdsRepairsAfterARestart(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, blocks []clustertest.Block) {
		root := c.Chain.Root()
		c.Stop(slices.Concat(root.Storage[:2], root.Relays[:2])...)
		next := c.Change(epochtest.Edit{
			Lose: slices.Concat(root.ListNodes(roster.RoleStorage)[:2], root.ListNodes(roster.RoleRelay)[:2]),
			Add:  []roster.Role{roster.RoleStorage, roster.RoleStorage, roster.RoleRelay, roster.RoleRelay}, LeadHeights: leadHeights,
		})
		c.CertifyBlocks(next.FirstHeight, next.FirstHeight)
		c.Stop(next.ListMembers()...)
		c.Erase(root.Storage[2])
		c.Start(next.ListMembers()...)
		c.WaitUntilReady(root)
		c.WaitUntil("the shards are repaired", func() bool {
			files, _ := filepath.Glob(filepath.Join(c.GetDirectory(root.Storage[2]), "shards", "*", "*"+blocks[0].Header.Hash().String()+"*"))
			return len(files) == 1
		})
		requireRefused(t, c, root, 3)
	})
}

func TestConflictingProposalsYieldOneLink(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		var publications sync.WaitGroup
		results := make([]error, 4)
		for index := range results {
			proposal := c.Propose(t, epochtest.Edit{LeadHeights: leadHeights + index})
			publications.Go(func() { _, results[index] = c.Publish(proposal, 2*time.Minute) })
		}
		publications.Wait()
		if others := slices.DeleteFunc(slices.Clone(results), func(err error) bool { return errors.Is(err, epoch.ErrConflict) }); len(others) != 1 || others[0] != nil {
			t.Fatalf("the results are %v, expected one success and conflicts", results)
		}
		c.CertifyBlocks(3, waitForLink(t, c, c.Chain.Root().ListMembers()...).FirstHeight)
	})
}

func TestForgedExpiredAndReplayedProposalsChangeNothing(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		requireRefusal := func(proposal *epoch.Proposal, expectedText string) {
			t.Helper()
			if _, err := c.Publish(proposal, time.Minute); err == nil || !strings.Contains(err.Error(), "storage nodes refuse") || !strings.Contains(err.Error(), expectedText) {
				t.Fatalf("error is %v, expected a refusal with %q", err, expectedText)
			}
		}
		change := c.NewChange(t, epochtest.Edit{LeadHeights: 1})
		unsigned, err := c.Chain.Propose(change)
		c.RequireNoError(err)
		requireRefusal(unsigned, "administrator")
		requireRefusal(epochtest.New(t, 6, 6).Propose(t, epochtest.Edit{}), "network")
		change.CreatedAt = time.Now().Add(-epoch.ProposalLifetime - time.Hour)
		expired, err := c.Chain.Propose(change)
		c.RequireNoError(err)
		requireRefusal(c.Approve(t, expired), "")
		c.CertifyBlocks(3, 5)

		superseded := c.Propose(t, epochtest.Edit{LeadHeights: 1})
		next := c.Change(epochtest.Edit{LeadHeights: leadHeights})
		c.WaitUntilReady(next)
		for _, replayed := range []*epoch.Proposal{superseded, c.Chain.ListLinks(0)[0].Proposal} {
			if _, err := c.Publish(replayed, time.Minute); err == nil || !strings.Contains(err.Error(), "already has epoch") {
				t.Errorf("error is %v, expected it to name the existing epoch", err)
			}
			for _, member := range next.Storage {
				payload := append([]byte{1}, replayed.Encode()...)
				if _, err := transport.RequestPort(t.Context(), c.Dial, member.Address, chainsync.KindPublish, payload, 0); !errors.As(err, new(*transport.RemoteError)) {
					t.Errorf("the storage node at %s answers a replayed proposal with %v", member.Address, err)
				}
			}
		}
		c.CertifyBlocks(6, next.FirstHeight+4)
	})
}

// All storage nodes crash at a different point of the agreement for each seed, and two of them lose their disks.
func TestAgreementSurvivesCrashesAndEmptyDisks(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, blocks []clustertest.Block) {
				random, root := rand.New(rand.NewPCG(seed, 0)), c.Chain.Root()
				const delay = 50 * time.Millisecond
				c.SetDelay(delay)
				var publications sync.WaitGroup
				defer publications.Wait()
				for index := range 2 {
					proposal := c.Propose(t, epochtest.Edit{LeadHeights: leadHeights + index})
					publications.Go(func() { _, _ = c.Publish(proposal, 10*time.Second) })
				}
				// The first crash follows the first promise.
				c.WaitUntil("a storage node has promised", func() bool {
					return slices.ContainsFunc(root.Storage, func(member roster.Member) bool { return hasPromise(c, member) })
				})
				time.Sleep(2*delay + time.Duration(seed)*delay)
				c.Stop(root.Storage...)
				order := random.Perm(len(root.Storage))
				c.Erase(root.Storage[order[0]], root.Storage[order[1]])
				c.Start(root.Storage...)
				for range 3 {
					time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
					crashed := root.Storage[random.IntN(len(root.Storage))]
					c.Stop(crashed)
					c.Start(crashed)
				}
				next := waitForLink(t, c, root.ListMembers()...)
				requireRefused(t, c, root, next.FirstHeight)
				requireReadable(t, c, append(blocks, c.CertifyBlocks(next.FirstHeight, next.FirstHeight)...)...)
			})
		})
	}
}

func TestEmptiedNodesLearnTheEndOfTheEpochBeforeTheyVote(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		root := c.Chain.Root()
		absent, emptied := root.Storage[:2], root.Storage[2:4]
		c.Stop(absent...)
		next := c.Change(epochtest.Edit{LeadHeights: leadHeights})
		c.WaitUntilReady(next)

		// These four storage nodes are a quorum, and none of them knows the link.
		c.Erase(emptied...)
		c.Stop(root.Storage[4:]...)
		c.Erase(root.Producers...)
		c.Start(slices.Concat(root.Producers, absent, emptied)...)
		requireRefused(t, c, root, next.FirstHeight)
		c.CertifyBlocks(3, next.FirstHeight)
	})
}

func TestServerThatSleptThroughEpochsRepairsEachOfThem(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, blocks []clustertest.Block) {
		sleeper := c.Chain.Root().Storage[5]
		c.Erase(sleeper)
		for index := range 3 {
			next := c.Change(epochtest.Edit{Replace: []roster.NodeID{{Role: roster.RoleStorage, Index: index}}, LeadHeights: leadHeights})
			blocks = append(blocks, c.CertifyBlocks(next.FirstHeight, next.FirstHeight)...)
		}
		c.Start(sleeper)
		for _, block := range blocks {
			c.WaitUntil("the shards are repaired", func() bool {
				directory := c.GetProcess(sleeper).Host.GetEpochDirectory(block.Network)
				files, _ := filepath.Glob(filepath.Join(directory, "shards", "*", "*"+block.Header.Hash().String()+"*"))
				return len(files) == 1
			})
		}
	})
}

func TestMembersMoveAndChangeKeysAndLimitsWithoutARestart(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, blocks []clustertest.Block) {
		root := c.Chain.Root()
		change := c.NewChange(t, epochtest.Edit{
			Replace: []roster.NodeID{{Role: roster.RoleRelay}}, LeadHeights: leadHeights,
			EditMember: func(member *roster.Member, isNew bool) {
				if isNew {
					member.Address, member.LightURL = root.Relays[0].Address, root.Relays[0].LightURL
				} else if member.Role == roster.RoleStorage {
					member.Address = strings.Replace(member.Address, ":", ":1", 1)
				}
			},
			EditParameters: func(parameters *roster.Parameters) { parameters.MaxBlockSize = 1 << 10 },
		})
		c.Stop(root.Relays[0])
		c.Configure = func(config *service.Config) {
			config.OtherKeys = []*roster.PrivateKey{c.GetKey(change.Network.Relays[0])}
		}
		c.Start(root.Relays[0])
		proposal, err := c.Chain.Propose(change)
		c.RequireNoError(err)
		_, err = c.Publish(c.Approve(t, proposal), time.Minute)
		c.RequireNoError(err)
		next := waitForLink(t, c, root.ListMembers()...)
		c.WaitUntilReady(next)
		waitForMembership(c, transition.MembershipMember, root.ListMembers()...)
		requireReadable(t, c, append(blocks, c.CertifyBlocks(3, 3)...)...)
		requireRefused(t, c, next, next.FirstHeight) // Its block exceeds the new limit.

		for _, member := range next.ListMembers()[1:] {
			reader := transport.NewReader(next, c.Dial)
			id, _ := next.FindNode(member.IdentityKey)
			const unknownKind = 200
			if _, err := reader.Request(t.Context(), id, unknownKind, nil, 0); !errors.As(err, new(*transport.RemoteError)) {
				t.Errorf("%s does not answer at %s with its key: %v", id, member.Address, err)
			}
			reader.Close()
		}
	})
}

func TestProducerCannotOutrunATransition(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		root := c.Chain.Root()
		c.SetDelay(50 * time.Millisecond)
		proposal := c.Propose(t, epochtest.Edit{LeadHeights: 1})
		var producer sync.WaitGroup
		var certifiedHeights sync.Map
		for height := range uint64(20) {
			block := c.NewBlock(root, 3+height*3)
			producer.Go(func() {
				if time.Sleep(time.Duration(height) * 400 * time.Millisecond); c.TryToCertify(block, 20*time.Second) {
					certifiedHeights.Store(block.Header.Height, true)
				}
			})
		}
		time.Sleep(time.Second)
		link, err := c.Publish(proposal, time.Minute)
		producer.Wait()
		c.RequireNoError(err)
		for height := range certifiedHeights.Range {
			if height.(uint64) >= link.FirstHeight {
				t.Errorf("the old epoch has certified height %d, and the new one starts at %d", height, link.FirstHeight)
			}
		}
		if _, found := certifiedHeights.Load(uint64(3)); !found {
			t.Error("the producer has certified no block during the transition")
		}
	})
}

func TestUnwritableEpochStopsNoOtherAndStartsLater(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		blocked := c.Chain.Root().Storage[:3]
		for _, member := range blocked {
			c.RequireNoError(os.WriteFile(filepath.Join(c.GetDirectory(member), service.EpochsDirectoryName), nil, 0o600))
		}
		next := c.Change(epochtest.Edit{LeadHeights: leadHeights})
		c.CertifyBlocks(3, 4)
		for _, member := range blocked {
			c.RequireNoError(os.Remove(filepath.Join(c.GetDirectory(member), service.EpochsDirectoryName)))
		}
		c.CertifyBlocks(next.FirstHeight, next.FirstHeight)
	})
}

func TestLinkSurvivesTheCorruptionOfEveryChainFile(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		root := c.Chain.Root()
		next := c.Change(epochtest.Edit{LeadHeights: leadHeights})
		blocks := c.CertifyBlocks(next.FirstHeight, next.FirstHeight)
		c.Stop(root.ListMembers()...)
		for _, member := range root.ListMembers() {
			c.RequireNoError(os.Truncate(filepath.Join(c.GetDirectory(member), chainstore.FileName), 100))
		}
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(next)
		requireReadable(t, c, blocks...)
		for _, member := range root.ListMembers() {
			c.WaitUntil("the epoch is known to have started", func() bool { return c.GetProcess(member).Supervisor.GetStatus().StartedEpoch == next.Epoch })
		}
	})
}

func TestRelaysRestoreThePromisesOfEmptiedStorageNodes(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		root := c.Chain.Root()
		c.Stop(root.Storage[:2]...)
		c.SetDelay(200 * time.Millisecond)
		proposal := c.Propose(t, epochtest.Edit{LeadHeights: leadHeights})
		var publication sync.WaitGroup
		publication.Go(func() { _, _ = c.Publish(proposal, time.Second) })
		c.WaitUntil("every relay has stored a promise", func() bool {
			return !slices.ContainsFunc(root.Relays, func(member roster.Member) bool { return !hasPromise(c, member) })
		})
		c.Stop(root.Storage...)
		publication.Wait()
		if progress := c.GetProcess(root.Relays[0]).Host.Chain.GetProgress(); progress.LatestEpoch != root.Epoch {
			t.Fatal("the agreement has finished before the crash")
		}

		// None of these storage nodes knows the proposal, and nobody publishes it again.
		c.Erase(root.Storage[2:4]...)
		c.Start(root.Storage[:4]...)
		waitForLink(t, c, root.Storage[:4]...)
	})
}

func hasPromise(c *clustertest.Cluster, member roster.Member) bool {
	_, err := os.Stat(filepath.Join(c.GetDirectory(member), agreement.FileName))
	return err == nil
}
