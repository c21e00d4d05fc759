package transition

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

// kindNotice is a message between members: the sender's chainsync.Progress.
const kindNotice transport.Kind = 122

const (
	// A pull waits for up to pullSpread, so that most members pull from a peer other than the coordinator.
	pullSpread = 300 * time.Millisecond
	// pullTimeout is how long one peer may delay the pull from the next.
	pullTimeout = 5 * time.Second
)

// gossip spreads the chain among the members of one epoch. Until a link ends that epoch, it only spreads which epoch has started.
type gossip struct {
	runtime  *service.Runtime
	noticed  chan struct{}
	errorLog rate.Sometimes

	mutex   sync.Mutex
	notices map[roster.NodeID]chainsync.Progress
}

func newGossip(runtime *service.Runtime) *gossip {
	g := &gossip{
		runtime: runtime, noticed: make(chan struct{}, 1), errorLog: rate.Sometimes{Interval: time.Minute},
		notices: map[roster.NodeID]chainsync.Progress{},
	}
	runtime.Mesh.Handle(kindNotice, chainsync.ProgressSize, g.handleNotice)
	runtime.Mesh.HandleRequest(chainsync.KindGetUpdate, transport.RequestOptions{MaxSize: chainsync.ProgressSize}, newUpdateHandler(runtime.Host))
	runtime.Mesh.OnLinkChange(func(peer roster.NodeID, connected bool) {
		if connected {
			g.sendNotice(peer)
		}
	})
	return g
}

func newUpdateHandler(host *service.Host) transport.RequestHandler {
	return func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		state, _ := host.Chain.GetState()
		return state.ServeUpdate(payload)
	}
}

func (g *gossip) sendNotice(peer roster.NodeID) {
	progress, network := g.runtime.Chain.GetProgress(), g.runtime.Network
	// Storage nodes and relays learn the start of their own epoch from its certificates. A new producer has no other
	// source, and a new member of any role may have got its link without the start of the previous epoch.
	isStartNeeded := progress.StartedEpoch > g.runtime.Host.Network.Epoch && (peer.Role == roster.RoleProducer || progress.StartedEpoch < network.Epoch)
	if (progress.LatestEpoch > network.Epoch || isStartNeeded) && g.runtime.Mesh.IsConnected(peer) {
		g.runtime.Mesh.Send(peer, kindNotice, transport.PriorityBatched, progress.Encode())
	}
}

// announceChanges notifies every peer of each change of the chain.
func (g *gossip) announceChanges(ctx context.Context) error {
	peers := g.runtime.Network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
	for {
		_, changed := g.runtime.Chain.Get()
		for _, peer := range peers {
			g.sendNotice(peer)
		}
		if !timing.WaitForSignal(ctx, changed) {
			return nil
		}
	}
}

func (g *gossip) handleNotice(from roster.NodeID, payload []byte) error {
	progress, err := chainsync.DecodeProgress(payload)
	if err == nil && progress.Exceeds(g.runtime.Chain.GetProgress()) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.notices[from] = progress
		timing.SendSignal(g.noticed)
	}
	return err
}

// pullUpdates answers each notice with at most one pull, and repeats it only after a transient failure.
func (g *gossip) pullUpdates(ctx context.Context) error {
	for timing.WaitForSignal(ctx, g.noticed) && timing.Sleep(ctx, rand.N(pullSpread)) {
		peer, notice, found := g.takeNotice()
		if !found {
			continue
		}
		pullCtx, cancel := context.WithTimeout(ctx, pullTimeout)
		err := g.runtime.Chain.Pull(pullCtx, g.runtime.Mesh, peer)
		if errors.Is(err, transport.ErrBusy) || errors.Is(err, context.DeadlineExceeded) {
			_ = g.handleNotice(peer, notice.Encode())
		} else if err != nil && ctx.Err() == nil && !errors.Is(err, transport.ErrNotConnected) {
			g.errorLog.Do(func() {
				g.runtime.Logger.Error("cannot follow a peer's chain of epochs", "peer", peer.String(), "error", err)
			})
		}
		cancel()
		timing.SendSignal(g.noticed)
	}
	return nil
}

// takeNotice removes a random one of the notices that still exceed the chain.
func (g *gossip) takeNotice() (_ roster.NodeID, _ chainsync.Progress, found bool) {
	known := g.runtime.Chain.GetProgress()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.notices, func(_ roster.NodeID, notice chainsync.Progress) bool { return !notice.Exceeds(known) })
	if len(g.notices) == 0 {
		return roster.NodeID{}, known, false
	}
	peer := slices.Collect(maps.Keys(g.notices))[rand.N(len(g.notices))]
	defer delete(g.notices, peer)
	return peer, g.notices[peer], true
}
