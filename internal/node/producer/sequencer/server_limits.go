package sequencer

import (
	"context"
	"fmt"
	"sync"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/server/service"
)

// serverLimits holds the max_block_size of each linked server, because operators may change it node by node.
// A block that too many servers refuse would use up a height that light nodes never find available.
type serverLimits struct {
	runtime *service.Runtime
	// linked carries the servers whose limits are to be requested.
	linked chan roster.NodeID
	sizes  sync.Map // from a roster.NodeID to a tomlfile.Size
}

func newServerLimits(runtime *service.Runtime) *serverLimits {
	l := &serverLimits{runtime: runtime, linked: make(chan roster.NodeID, 2*(len(runtime.Network.Storage)+len(runtime.Network.Relays)))}
	runtime.Mesh.OnLinkChange(func(peer roster.NodeID, connected bool) {
		if l.sizes.Delete(peer); connected && peer.Role != roster.RoleProducer {
			select {
			case l.linked <- peer:
			default:
			}
		}
	})
	return l
}

// run requests the limit of each newly linked server, until ctx ends. A request ends with its link at the latest.
func (l *serverLimits) run(ctx context.Context) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	for {
		select {
		case <-ctx.Done():
			return nil
		case server := <-l.linked:
			requests.Go(func() {
				if report, err := inspection.FetchReport(ctx, l.runtime.Mesh, server); err == nil {
					l.sizes.Store(server, report.Parameters.MaxBlockSize)
				}
			})
		}
	}
}

// checkLength returns an error that wraps blocklog.ErrTooLarge if this producer's limit excludes a block, or if the servers
// that accept it are no quorum. A server whose limit is unknown counts as accepting it.
func (l *serverLimits) checkLength(length int) error {
	network := l.runtime.Network
	if length > network.MaxBlockSize {
		return fmt.Errorf("%w: %d bytes exceed the maximum of %d in epoch %d", blocklog.ErrTooLarge, length, network.MaxBlockSize, network.Epoch)
	}
	for role, quorum := range map[roster.Role]int{roster.RoleStorage: network.Quorum(), roster.RoleRelay: network.RelayQuorum()} {
		servers := network.ListNodes(role)
		refusingCount, example := 0, ""
		for _, server := range servers {
			if size, isKnown := l.sizes.Load(server); isKnown && size.(tomlfile.Size) < tomlfile.Size(length) {
				if refusingCount++; example == "" {
					example = fmt.Sprintf("%s has max_block_size %s", server, size)
				}
			}
		}
		if len(servers)-refusingCount < quorum {
			return fmt.Errorf("%w: %d bytes exceed the max_block_size of %d of the %d %s nodes (%s); raise it on the servers before the producer",
				blocklog.ErrTooLarge, length, refusingCount, len(servers), role, example)
		}
	}
	return nil
}
