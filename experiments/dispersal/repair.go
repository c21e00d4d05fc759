package dispersal

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	coded "github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// probeCount is the number of random servers probed per stripe and round.
const probeCount = 8

// completeTransfer starts a pull round at each stall, and decodes once K rows are held.
func (n *Node) completeTransfer(t *transfer) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	pullMutexes := make([]sync.Mutex, t.fanout)
	for round := 0; t.decoder.HalfRowCount() < t.geometry.K; {
		select {
		case <-ctx.Done():
			return
		case <-t.progress:
		case <-time.After(time.Duration(n.StallTimeout.Load())):
			round++
			for stripe := range t.fanout {
				n.pullStripe(ctx, t, stripe, round, &pullMutexes[stripe])
			}
		}
	}
	if _, err := t.decoder.Decode(); err == nil {
		n.onBlock(t.header)
	}
}

// pullStripe fetches the missing rows of stripe from the first probed peer that
// has them. The nodes next to the root also ask the producer, and so replace a failed root.
func (n *Node) pullStripe(ctx context.Context, t *transfer, stripe, round int, pullMutex *sync.Mutex) {
	var missing coded.RowSet
	lastMissingRow := -1
	for rowIndex := stripe; rowIndex < t.geometry.K; rowIndex += t.fanout {
		if !t.decoder.HasHalfRow(rowIndex) {
			missing.Add(rowIndex)
			lastMissingRow = rowIndex
		}
	}
	if lastMissingRow < 0 {
		return
	}
	request := coded.EncodeRowSelection(t.header.Hash(), &missing)
	pullFromPeer := func(peer roster.NodeID) {
		reply, _ := n.mesh.Request(ctx, peer, kindHasStripe, request, 1)
		if len(reply) == 0 || t.decoder.HasHalfRow(lastMissingRow) || !pullMutex.TryLock() {
			return
		}
		defer pullMutex.Unlock()
		// The next round repeats a failed pull.
		reply, _ = n.mesh.Request(ctx, peer, kindGetStripe, request, transport.MaxFrameSize)
		_ = n.addRows(t, reply)
	}
	for _, index := range rand.Perm(len(t.servers))[:probeCount] {
		go pullFromPeer(t.servers[index])
	}
	if t.getPosition(stripe, n.mesh.Self()) <= 2*round {
		go pullFromPeer(producerID)
	}
}

// newStripeHandler returns a handler that folds the requested rows with
// appendRow. Its reply is empty if a row is missing.
func (n *Node) newStripeHandler(appendRow func(square.HalfRow, []byte) []byte) transport.RequestHandler {
	return func(_ context.Context, _ roster.NodeID, payload []byte) (reply []byte, err error) {
		hash, requested, err := coded.DecodeRowSelection(payload)
		n.mutex.Lock()
		t := n.newest
		n.mutex.Unlock()
		if err != nil || t == nil || t.header.Hash() != hash {
			return nil, err
		}
		for rowIndex := range t.geometry.K {
			if requested.Has(rowIndex) {
				row, found := t.getHalfRow(rowIndex)
				if !found {
					return nil, nil
				}
				reply = appendRow(row, reply)
			}
		}
		return reply, nil
	}
}
