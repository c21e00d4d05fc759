package retrievaltest

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/transport"
)

// Epochs is a network that has one Cluster per epoch, and no server in two of them.
type Epochs struct {
	Root *Cluster

	t testing.TB

	mutex    sync.Mutex
	fixture  *epochtest.Fixture
	clusters []*Cluster
}

// NewEpochs returns a network that has only its root epoch.
func NewEpochs(t testing.TB) *Epochs {
	fixture := epochtest.New(t, roster.MinStorageCount, roster.MinRelayCount)
	root := newCluster(t, fixture.Chain.Root(), fixture.GetKeys(1))
	return &Epochs{Root: root, t: t, fixture: fixture, clusters: []*Cluster{root}}
}

// Advance replaces every member, adds a storage node, and returns the servers of that epoch.
func (e *Epochs) Advance(firstHeight uint64) *Cluster { return e.advance(firstHeight, false) }

// AdvanceWithNewAdministrators is Advance with a link that also replaces the administrators.
func (e *Epochs) AdvanceWithNewAdministrators(firstHeight uint64) *Cluster {
	return e.advance(firstHeight, true)
}

func (e *Epochs) advance(firstHeight uint64, replaceAdministrators bool) *Cluster {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	outgoing := e.clusters[len(e.clusters)-1]
	everyNode := outgoing.Network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
	link := e.fixture.Advance(e.t, epochtest.Edit{Replace: everyNode, Add: []roster.Role{roster.RoleStorage}, ReplaceAdministrators: replaceAdministrators}, firstHeight)
	next := newCluster(e.t, e.fixture.Chain.Latest(), e.fixture.GetKeys(link.Epoch()))
	next.Approvals, e.clusters = e.fixture.Chain.ListApprovals(link.Epoch()), append(e.clusters, next)
	outgoing.UpdateEpochStatus(func(status *retrieval.EpochStatus) { status.Successor = link })
	return next
}

// Expire ends the retention of the epoch of expired and switches its servers off.
func (e *Epochs) Expire(expired *Cluster) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	expired.SetFault(FaultCrashed, expired.Servers...)
	for _, cluster := range e.clusters {
		cluster.UpdateEpochStatus(func(status *retrieval.EpochStatus) { status.LowestRetainedEpoch = expired.Network.Epoch + 1 })
	}
}

// GetChain returns the chain of all epochs.
func (e *Epochs) GetChain() *epoch.Chain {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.fixture.Chain
}

func (e *Epochs) getCluster(network *roster.Network) *Cluster {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.clusters[network.Epoch-1]
}

// NewChainFetcher returns a ChainFetcher that starts with the network file of root. It gets all
// links while a server of an epoch that it knows runs.
func (e *Epochs) NewChainFetcher(root *roster.Network) *retrieval.ChainFetcher {
	return retrieval.NewChainFetcher(retrieval.ChainConfig{
		Chain:        epoch.NewTracker(root),
		Dial:         func(context.Context, string, string) (net.Conn, error) { return nil, transport.ErrNotConnected },
		GetRequester: func(network *roster.Network) transport.Requester { return e.getCluster(network) },
		FetchLinks: func(_ context.Context, known *epoch.Chain) (*epoch.Chain, error) {
			for _, network := range known.Networks() {
				cluster := e.getCluster(network)
				if slices.ContainsFunc(cluster.Servers, func(node roster.NodeID) bool { return cluster.GetFault(node) == FaultNone }) {
					return e.GetChain(), nil
				}
			}
			return nil, transport.ErrNotConnected
		},
	})
}
