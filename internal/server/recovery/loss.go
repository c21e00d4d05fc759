package recovery

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// surveyTimeout bounds the requests to the servers of one role.
	surveyTimeout = 4 * time.Second
	// After surveyHedgeDelay, all servers of the role are asked.
	surveyHedgeDelay = 300 * time.Millisecond
)

// errNotLost means that the servers may hold the block, so light nodes were not asked.
var errNotLost = errors.New("too few servers lack the block to consider it lost")

// holding is what one request shows about a server's part of a block.
type holding int

const (
	// holdingPossible is the result for a server that claims its part, is busy, or does not answer in time.
	holdingPossible holding = iota
	// holdingDenied is the result for a server that answers without its part.
	holdingDenied
	// holdingUnreachable is the result for a server that has no link or fails the request.
	holdingUnreachable
)

// isBlockLost reports whether more servers lack the block of hash than its certificate allows.
//
// Invariant: light nodes are called only on this evidence. A timeout is never evidence, so lateness causes no call.
// See journal/recovery-needs-evidence.md.
func isBlockLost(ctx context.Context, runtime *service.Runtime, replica *dispersal.Replica, hash header.Hash) bool {
	record, found := replica.Ledger().Get(hash)
	if !found {
		return false
	}
	// At most a third of the storage nodes did not sign. A lost block is missing on over
	// two thirds, so a third that is silent or lies cannot hide the loss.
	network := runtime.Network
	nonSignerCount := len(network.Storage) - network.Quorum()
	if hasLackingServers(ctx, runtime, hash, roster.RoleStorage, nonSignerCount+1, holdingDenied, holdingUnreachable) {
		return true
	}
	// Relays show the loss even if most storage nodes lie. Half of them verified each block that light nodes
	// reported available. Unreachable ones do not count, because late relays and crashed ones are often a majority.
	wasAvailable := record.JointCertificate != nil || replica.WasCertified(hash) || classifyHeader(replica, record) == classOffered
	nonSignerCount = len(network.Relays) - network.RelayQuorum()
	return wasAvailable && replica.Ledger().GetAge(record) < blocklimit.LightRetention &&
		hasLackingServers(ctx, runtime, hash, roster.RoleRelay, nonSignerCount+1, holdingDenied)
}

// hasLackingServers reports whether requiredCount servers of role have one of the holdings in evidence.
// It asks requiredCount random servers first, which suffices after a total loss.
func hasLackingServers(ctx context.Context, runtime *service.Runtime, hash header.Hash, role roster.Role, requiredCount int, evidence ...holding) bool {
	nodes := runtime.Network.ListNodes(role)
	rand.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	holdings := make(chan holding, len(nodes))
	pendingCount := 0
	askServers := func(count int) {
		for _, node := range nodes[:count] {
			requests.Go(func() { holdings <- requestHolding(ctx, runtime, node, hash) })
		}
		nodes, pendingCount = nodes[count:], pendingCount+count
	}
	askServers(requiredCount)
	hedge := time.After(surveyHedgeDelay)
	for requiredCount > 0 && pendingCount+len(nodes) >= requiredCount {
		select {
		case <-hedge:
			askServers(len(nodes))
		case result := <-holdings:
			if pendingCount--; slices.Contains(evidence, result) {
				requiredCount--
			} else if pendingCount < requiredCount && len(nodes) > 0 {
				askServers(1)
			}
		}
	}
	return requiredCount == 0
}

// areShardsClaimed reports whether the servers that answer before ctx ends claim enough shards to decode the block of hash.
// A busy server counts as claiming all.
func areShardsClaimed(ctx context.Context, runtime *service.Runtime, hash header.Hash) bool {
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	nodes := runtime.Network.ListNodes(roster.RoleStorage, roster.RoleRelay)
	claims := make(chan uint32, len(nodes))
	for _, node := range nodes {
		requests.Go(func() {
			heldShards, err := retrieval.RequestHeldShards(ctx, runtime.Mesh, node, hash)
			if errors.Is(err, transport.ErrBusy) {
				heldShards = math.MaxUint32
			}
			claims <- heldShards
		})
	}
	var claimedShards uint32
	for range nodes {
		if claimedShards |= <-claims; bits.OnesCount32(claimedShards) >= square.RequiredShardCount {
			return true
		}
	}
	return false
}

func requestHolding(ctx context.Context, runtime *service.Runtime, node roster.NodeID, hash header.Hash) holding {
	heldShards, err := retrieval.RequestHeldShards(ctx, runtime.Mesh, node, hash)
	switch {
	case ctx.Err() != nil || errors.Is(err, transport.ErrBusy):
		return holdingPossible
	case err != nil:
		return holdingUnreachable
	case bits.OnesCount32(heldShards) >= square.RequiredShardCount:
		return holdingPossible
	case heldShards == 0:
		return holdingDenied
	case node.Role == roster.RoleStorage:
		isMissing := func(shardIndex int) bool { return heldShards>>shardIndex&1 == 0 }
		if slices.ContainsFunc(custody.GetStorageShards(len(runtime.Network.Storage), node.Index), isMissing) {
			return holdingDenied
		}
	}
	return holdingPossible
}
