package runner

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// fetchTimeout is the deadline of P1.
	fetchTimeout       = 30 * time.Second
	fetchRetryInterval = 250 * time.Millisecond
	// maxConcurrentReads bounds memory. A read that waits for its turn is timed from its scheduled start.
	maxConcurrentReads = 32
	maxConcurrentScans = 4
)

func (r *runner) openReaders(network *roster.Network) {
	r.honestServers = selectServers(r.timeline, false)
	honestNodes := []roster.NodeID{}
	for role, indices := range map[roster.Role][]int{roster.RoleStorage: r.honestServers.Storage, roster.RoleRelay: r.honestServers.Relays} {
		for _, index := range indices {
			honestNodes = append(honestNodes, roster.NodeID{Role: role, Index: index})
		}
	}
	r.reader = client.NewReader(network, client.ReaderOptions{})
	if len(r.timeline.Transitions) == 0 {
		r.honestReader = client.NewReader(network, client.ReaderOptions{Nodes: honestNodes})
	} else { // Nodes can name only the first epoch's servers.
		r.honestReader = client.NewReader(network, client.ReaderOptions{Dial: r.dialHonestServer})
	}
}

func (r *runner) dialHonestServer(ctx context.Context, network, address string) (net.Conn, error) {
	for _, host := range r.Plan.Hosts {
		for _, server := range host.Servers {
			if serverAddress, _ := host.GetAddresses(server); serverAddress == address && isColluding(r.timeline, server.Node) {
				return nil, fmt.Errorf("%s colludes", server.Node)
			}
		}
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// retryFetch repeats fetch until it succeeds, for fetchTimeout at most.
func retryFetch[Result any](ctx context.Context, interval time.Duration, fetch func(context.Context) (Result, error)) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	plan.Poll(ctx, interval, func() bool {
		previousErr := err
		if result, err = fetch(ctx); err != nil && previousErr != nil && ctx.Err() != nil {
			err = previousErr // It says more than the expired deadline.
		}
		return err == nil
	})
	return result, err
}

// describeResult returns the Digest and Error fields of a read or a rebuild.
func describeResult(data []byte, err error) (digest history.Hash, message string) {
	if err != nil {
		return digest, err.Error()
	}
	return history.ComputeDigest(data), ""
}

// runReads executes the timeline's reads. It skips those of blocks that have no height yet.
func (r *runner) runReads(ctx context.Context) {
	forEach(r.timeline.Reads, maxConcurrentReads, func(scheduled scenario.Read) {
		if scheduled.At < r.launchOffset || !r.Start.WaitUntil(ctx, scheduled.At) {
			return
		}
		if block, _ := r.findBlock(scheduled.BlockIndex); block.Height != 0 {
			r.readBlock(ctx, history.Read{Started: history.FromTime(r.Start.GetTime(scheduled.At)), Height: block.Height, MayFail: scheduled.MayFail})
		}
	})
}

// scanBlocks reads back every block within retention that should be readable, oldest first. It also tries
// an honest block that has a header and no receipt, because other hosts' light nodes may report it available.
func (r *runner) scanBlocks(ctx context.Context) {
	r.updateBlocks(ctx)
	blocks := slices.DeleteFunc(slices.Clone(r.listBlocks()), func(block report.Block) bool {
		retention := r.timeline.Network.Retention
		isExpiring := r.isOlderThan(block, retention-min(scenario.Duration(report.CatchUpWindow), retention/2))
		return !r.isOwed(block) && (!block.Honest || block.Height == 0) || isExpiring
	})
	if ctx.Err() == nil {
		r.console.Printf("reading back %d blocks", len(blocks))
	}
	forEach(blocks, maxConcurrentScans, func(block report.Block) {
		r.readBlock(ctx, history.Read{Started: history.Now(), Height: block.Height, Final: true, MayFail: !r.isOwed(block)})
	})
}

// readBlock completes and records read. Only a read of the final scan that must succeed is retried.
func (r *runner) readBlock(ctx context.Context, read history.Read) {
	fetch := func(ctx context.Context) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		block, err := r.reader.GetByHeight(ctx, read.Height)
		return block.Data, err
	}
	if read.Final && !read.MayFail {
		read.Digest, read.Error = describeResult(retryFetch(ctx, fetchRetryInterval, fetch))
	} else {
		read.Digest, read.Error = describeResult(fetch(ctx))
	}
	if ctx.Err() == nil {
		r.recorder.Record(read)
	}
}
