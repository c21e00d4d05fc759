package runner

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/term"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/dashboard"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

// traceIntervalPerServer bounds the load of an open page on a large network.
const traceIntervalPerServer = 10 * time.Millisecond

// finalPage is the live page of a run whose nodes have stopped.
type finalPage struct {
	address string
	handler *dashboard.Handler // nil unless the run reached its end
}

// serveUntilSignal binds the page's address again, and serves it until ctx ends.
func (p *finalPage) serveUntilSignal(ctx context.Context, output io.Writer) error {
	if p == nil || p.handler == nil || ctx.Err() != nil {
		return nil
	}
	listener, err := service.Listen(p.address, minStatusConnectionCount, func(string) {})
	if err != nil {
		return fmt.Errorf("serve the live page: %w", err)
	}
	fmt.Fprintf(output, "the nodes have stopped; the live page stays at http://%s/ until Ctrl-C\n", p.address)
	return service.RunHTTPServer(ctx, service.NewServer(p.handler, slog.Default()), listener)
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// saveFinalPage fills r.finalPage, if that is set. It needs running nodes.
func (r *runner) saveFinalPage(ctx context.Context) {
	if r.finalPage == nil || r.page == nil {
		return
	}
	r.page.Freeze(ctx)
	*r.finalPage = finalPage{address: r.host.GetListenAddress(r.host.StatusPort), handler: r.page}
}

// refreshTraces reads the servers' traces while a page is open, until ctx ends.
func (r *runner) refreshTraces(ctx context.Context) {
	for timing.Sleep(ctx, max(time.Second, time.Duration(len(r.servers))*traceIntervalPerServer)) {
		if r.page.TakeViewed() {
			forEach(r.servers, len(r.servers), func(n *node) {
				if running := n.current.Load(); running != nil && !n.isPaused.Load() {
					n.recordTrace(ctx, running)
				}
			})
		}
	}
}

func (r *runner) newDashboard() *dashboard.Handler {
	var nodes []dashboard.Node
	for _, n := range slices.Concat(r.servers, r.swarms) {
		isMalicious := r.timeline.IsMalicious(scenario.Node{Role: scenario.Role(n.Role), Index: n.Index})
		nodes = append(nodes, dashboard.Node{Role: n.Role, Index: n.Index, HTTP: n.HTTP, Colluding: isMalicious})
	}
	return dashboard.NewHandler(dashboard.Sources{
		Tally:           r.tally,
		HasLoad:         r.Plan.SteadyLoad || r.timeline.HasLoad(),
		ListNodes:       func() []dashboard.Node { return nodes },
		FindHeader:      r.reader.FindSignedHeader,
		ListCellIndices: r.listCellIndices,
		FindWithheldCells: func(signed header.Header) func(rowIndex, columnIndex int) bool {
			return r.findHeaderAttack(signed).SelectWithheldCells(signed.Commitment.Geometry()).Contains
		},
		FindDefect: func(signed header.Header) (*dashboard.Defect, error) {
			return dashboard.LocateDefect(r.findHeaderAttack(signed))
		},
	})
}

func (r *runner) listCellIndices(id history.LightID, sampled header.Header) (cellIndices [square.ShardCount]int) {
	secret := sampler.Secret(r.Plan.DeriveLightSecret(id))
	for shardIndex := range cellIndices {
		cellIndices[shardIndex] = secret.DeriveCellIndex(sampled, shardIndex)
	}
	return cellIndices
}

// findHeaderAttack is findAttack for the block with the header signed.
func (r *runner) findHeaderAttack(signed header.Header) attack.Attack {
	hash := history.Hash(signed.Hash())
	for _, block := range r.tally.ListBlocks(0) {
		if block.HeaderHash == hash {
			return r.findAttack(block)
		}
	}
	return attack.Attack{}
}
