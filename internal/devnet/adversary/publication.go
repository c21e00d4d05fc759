package adversary

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// recipientsPerRole bounds the traffic: the proven cells of a withheld 8 MiB block take 46 MB.
	recipientsPerRole = 2
	noticeTimeout     = 20 * time.Second
)

// publication holds the steps from which the producer's behaviors are composed.
type publication struct {
	*producer
	attack.Attack
	scheduled time.Time
	// recipients are the honest servers that get all the disclosed data directly.
	recipients []roster.NodeID
	// forgedProofs are sent with the notices.
	forgedProofs [][]byte
}

// signedBlock is an encoding with its header.
type signedBlock struct {
	attack.Encoding
	ledger.Record
}

func (p *producer) newPublication(planned attack.Attack, scheduled time.Time) *publication {
	created := &publication{producer: p, Attack: planned, scheduled: scheduled}
	for _, servers := range []serverSet{p.storage, p.relays} {
		connected := p.shuffleConnected(servers.honest)
		created.recipients = append(created.recipients, connected[:min(recipientsPerRole, len(connected))]...)
	}
	return created
}

// shuffleConnected returns the connected members of servers in random order.
func (p *producer) shuffleConnected(servers []roster.NodeID) (connected []roster.NodeID) {
	for _, index := range rand.Perm(len(servers)) {
		if p.runtime.Mesh.IsConnected(servers[index]) {
			connected = append(connected, servers[index])
		}
	}
	return connected
}

// signBlock encodes and signs a variant of the block, and records its submission.
func (p *publication) signBlock(variant byte) (signedBlock, error) {
	encoding, err := p.Encode(variant)
	if err != nil {
		return signedBlock{}, err
	}
	signed := header.Sign(p.runtime.Network, p.runtime.Key, p.Height, encoding.ComputeCommitment())
	submission := history.Submission{
		Sequence: p.Block.Index, Variant: int(variant), Scheduled: history.FromTime(p.scheduled),
		Behavior: p.Block.Label, Expected: p.Block.Expect, Delayed: p.Block.Delayed,
		Honest: p.Block.Behavior == scenario.BehaviorHonest, VerdictP99Limit: time.Duration(p.Block.VerdictP99),
		Size: signed.Commitment.BlockLength, Digest: history.ComputeDigest(encoding.Square.AppendBlock(nil)),
		Height: signed.Height, Header: history.Hash(signed.Hash()),
	}
	if p.Block.Behavior == attack.WithholdAllCollude {
		submission.PassProbability = p.SelectWithheldCells(encoding.Square.Geometry()).ComputePassProbability()
	}
	p.History.Record(submission)
	p.uncertified.Store(signed.Hash(), submission)
	return signedBlock{encoding, ledger.Record{Header: signed, ShardRoots: new(encoding.Roots.ShardRoots())}}, nil
}

// notifyServers sends a notice to servers, which have one role, and returns their replies by roster index.
// It fails unless every server that the scenario has not stopped replies within noticeTimeout.
func (p *publication) notifyServers(
	ctx context.Context, servers []roster.NodeID, records ...ledger.Record,
) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	payload := notice{p.Block.Index, records, p.forgedProofs}.encode()
	replies := make([][]byte, len(p.listServers()))
	var requests errgroup.Group
	for _, server := range servers {
		requests.Go(func() (err error) {
			if replies[server.Index], err = p.sendNotice(ctx, server, payload, len(records)*header.VoteSize); err != nil {
				return fmt.Errorf("notify %v: %w", server, err)
			}
			return nil
		})
	}
	return replies, requests.Wait()
}

// sendNotice retries while the link is closed. It returns no reply and no error for a stopped server.
func (p *publication) sendNotice(ctx context.Context, server roster.NodeID, payload []byte, maxReplySize int) ([]byte, error) {
	for {
		reply, err := p.runtime.Mesh.Request(ctx, server, kindNotice, payload, maxReplySize)
		isDisconnected := errors.Is(err, transport.ErrNotConnected)
		if isDisconnected && p.isStopped(convertNodeID(server)) {
			return nil, nil
		}
		if !isDisconnected || !timing.Sleep(ctx, pollInterval) {
			return reply, err
		}
	}
}

// isStopped reports whether node is not running after the scenario's events so far, including external ones.
func (p *publication) isStopped(node scenario.Node) bool {
	state, elapsed := p.Timeline.GetInitialState(node), p.Block.At+scenario.Duration(time.Since(p.scheduled))
	for _, event := range p.Timeline.Events {
		if event.At <= elapsed && event.Nodes.Contains(node) {
			state = state.Apply(event)
		}
	}
	return !state.Running
}

// certifyRecord sets record.Certificate if the colluding storage nodes form a quorum.
func (p *publication) certifyRecord(ctx context.Context, record *ledger.Record) error {
	votes, err := p.notifyServers(ctx, p.storage.colluding, *record)
	aggregator := header.NewAggregator(p.runtime.Network, record.Header.Hash())
	for storageIndex, vote := range votes {
		if len(vote) == header.VoteSize && err == nil {
			record.Certificate, err = aggregator.Add(storageIndex, header.Vote(vote))
		}
	}
	p.recordCertificate(*record)
	return err
}

// announceBlock signs a variant, obtains the colluders' certificate, starts the
// attack at the colluding relays, and sends the header without any block data.
func (p *publication) announceBlock(ctx context.Context, variant byte) (signedBlock, error) {
	block, err := p.signBlock(variant)
	if err != nil {
		return block, err
	}
	if err := p.certifyRecord(ctx, &block.Record); err != nil {
		return block, err
	}
	if _, err := p.notifyServers(ctx, p.relays.colluding, block.Record); err != nil {
		return block, err
	}
	servers := p.listServers()
	if p.Audience == attack.AudienceHeaderToFew {
		servers = p.relays.colluding
	}
	p.sendMessage(ctx, servers, dispersalproto.KindRecord, dispersalproto.EncodeRecord(block.Record))
	return block, nil
}

// sendMessage waits while a server's queue is full, and skips disconnected servers.
func (p *producer) sendMessage(ctx context.Context, servers []roster.NodeID, kind transport.Kind, payload []byte) {
	mesh := p.runtime.Mesh
	for _, server := range servers {
		for mesh.IsConnected(server) && !mesh.Send(server, kind, transport.PriorityLow, payload) {
			if !timing.Sleep(ctx, pollInterval) {
				return
			}
		}
	}
}

func (p *producer) sendRows(
	ctx context.Context, servers []roster.NodeID, signed header.Header, flags dispersalproto.RowFlags, rows []square.HalfRow,
) {
	for batch := range slices.Chunk(rows, dispersalproto.MaxBodySize/signed.Commitment.Geometry().EncodedHalfRowSize()) {
		p.sendMessage(ctx, servers, dispersalproto.KindRows, dispersalproto.EncodeRows(signed, flags, batch...))
	}
}

// discloseRows sends rows to the recipients, and assigns the first K+1 to the
// honest storage nodes, which forward them to every server.
func (p *publication) discloseRows(ctx context.Context, signed header.Header, rows []square.HalfRow) {
	if forwarders := p.shuffleConnected(p.storage.honest); len(forwarders) > 0 {
		for index := range min(len(rows), signed.Commitment.Geometry().K+1) {
			p.sendRows(ctx, forwarders[index%len(forwarders):][:1], signed, dispersalproto.RowsAssigned, rows[index:][:1])
		}
	}
	p.sendRows(ctx, p.recipients, signed, 0, rows)
}
