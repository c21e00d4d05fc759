package adversary

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	dispersalRetryInterval = 2 * time.Second
	// equivocationStepDelay lets one step of an equivocation reach every server before the next.
	equivocationStepDelay = 400 * time.Millisecond

	floodHeaderCount = 2000
	// floodSiblingCount headers of a flood share its height, and have a row and a certificate.
	floodSiblingCount = 32
	// floodHeightCount is the number of later heights that the other headers cover.
	floodHeightCount = 4 * header.HeightWindow
)

func (p *publication) publishBlock(ctx context.Context) error {
	switch p.Block.Behavior {
	case attack.Withhold:
		return p.withholdBlock(ctx)
	case attack.WithholdAllCollude, attack.SelectiveDisclosure, attack.PartialDisclosure:
		_, err := p.announceBlock(ctx, 0) // Only colluding exits serve cells.
		return err
	case attack.BadEncoding, attack.HugeHeight:
		return p.discloseBlock(ctx)
	case attack.Equivocate:
		return p.publishTwoBlocks(ctx)
	case attack.HeaderFlood:
		return p.floodHeaders(ctx)
	default:
		return p.disperseBlock(ctx)
	}
}

// disperseBlock follows the protocol. Colluding relays carry out any attack.
func (p *publication) disperseBlock(ctx context.Context) error {
	block, err := p.signBlock(0)
	if err != nil {
		return err
	}
	defer block.Square.Release()
	if p.Block.Behavior == attack.ForgedFraudProof {
		if p.forgedProofs, err = p.ForgeFraudProofs(block.Encoding); err != nil {
			return err
		}
	}
	if p.Block.Behavior != scenario.BehaviorHonest {
		if _, err := p.notifyServers(ctx, p.relays.colluding, block.Record); err != nil {
			return err
		}
	}
	if p.RenewOnRelays {
		go p.renewOnRelays(ctx, block.Record)
	}
	for attempt, isPending := 0, true; isPending && ctx.Err() == nil; attempt++ {
		p.sender.Disperse(block.Header, block.Square, attempt)
		timing.Sleep(ctx, dispersalRetryInterval)
		_, isPending = p.uncertified.Load(block.Header.Hash())
	}
	return nil
}

// renewOnRelays repeats a witness request for record at each honest relay until Duration ends.
func (p *publication) renewOnRelays(ctx context.Context, record ledger.Record) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(p.Duration))
	defer cancel()
	for timing.Sleep(ctx, p.runtime.Network.Retention/4) {
		for _, relay := range p.relays.honest {
			_, _ = p.runtime.Mesh.Request(ctx, relay, witness.Kind, witness.Request{Headers: []header.Header{record.Header}}.Encode(), witness.MaxReplySize)
		}
	}
}

func (p *publication) withholdBlock(ctx context.Context) error {
	block, err := p.announceBlock(ctx, 0)
	if err != nil {
		return err
	}
	geometry := block.Square.Geometry()
	withheld := p.SelectWithheldCells(geometry)
	p.sendMessage(ctx, p.recipients, dispersalproto.KindRootList, dispersalproto.EncodeRootList(block.Header, block.Roots))
	p.discloseRows(ctx, block.Header, block.ListRows(withheld))
	for cells := range slices.Chunk(block.ListCells(withheld), dispersalproto.MaxBodySize/geometry.ProvenCellSize()) {
		p.sendMessage(ctx, p.recipients, dispersalproto.KindCells, dispersalproto.EncodeCells(block.Header, cells...))
	}
	if p.Release == "" || !timing.Sleep(ctx, time.Duration(p.Duration)) {
		return nil
	}
	p.History.Record(history.Release{Header: history.Hash(block.Header.Hash())})
	if p.Release == attack.ReleaseCell {
		p.sendMessage(ctx, p.recipients, dispersalproto.KindCells,
			dispersalproto.EncodeCells(block.Header, block.Square.ProveCell(withheld.FindFirst())))
	} else {
		p.discloseRows(ctx, block.Header, block.ListRows(attack.CellSet{}))
	}
	return nil
}

// discloseBlock sends every row, whether or not the encoding is correct.
func (p *publication) discloseBlock(ctx context.Context) error {
	block, err := p.announceBlock(ctx, 0)
	if err != nil {
		return err
	}
	rows, includesRoots := p.SelectDisclosedRows(block.Encoding)
	if includesRoots {
		p.sendMessage(ctx, p.recipients, dispersalproto.KindRootList, dispersalproto.EncodeRootList(block.Header, block.Roots))
	}
	p.discloseRows(ctx, block.Header, rows)
	return nil
}

// publishTwoBlocks gives every server all but one row of two blocks of one
// height. It completes the first block at a share of the servers and the second
// at the others, and then both everywhere, so each is able to sign twice.
func (p *publication) publishTwoBlocks(ctx context.Context) error {
	var lastRows [2][]byte
	for variant := range lastRows {
		block, err := p.announceBlock(ctx, byte(variant))
		if err != nil {
			return err
		}
		rows, k := block.ListRows(attack.CellSet{}), block.Square.Geometry().K
		p.discloseRows(ctx, block.Header, rows[:k-1])
		lastRows[variant] = dispersalproto.EncodeRows(block.Header, 0, rows[k-1])
	}
	for step := range lastRows {
		timing.Sleep(ctx, equivocationStepDelay)
		for _, servers := range []serverSet{p.storage, p.relays} {
			boundary := int(min(max(float64(p.Split), 0), 1) * float64(len(servers.honest)))
			p.sendMessage(ctx, servers.honest[:boundary], dispersalproto.KindRows, lastRows[step])
			p.sendMessage(ctx, servers.honest[boundary:], dispersalproto.KindRows, lastRows[1-step])
		}
	}
	return nil
}

// floodHeaders signs headers that differ only in height and column root, so
// the shard roots and rows of one square verify under all of them.
func (p *publication) floodHeaders(ctx context.Context) error {
	block, err := p.signBlock(0)
	if err != nil {
		return err
	}
	records := slices.Repeat([]ledger.Record{block.Record}, floodHeaderCount)
	for index := 1; index < len(records); index++ {
		height, commitment := p.Height, block.Header.Commitment
		if index >= floodSiblingCount {
			height += uint64(index % floodHeightCount)
		}
		binary.BigEndian.PutUint32(commitment.ColumnRoot[:], uint32(index))
		records[index].Header = header.Sign(p.runtime.Network, p.runtime.Key, height, commitment)
	}
	servers := p.listServers()
	for index := range records {
		if index < floodSiblingCount {
			if err := p.certifyRecord(ctx, &records[index]); err != nil {
				return err
			}
			p.sendRows(ctx, servers, records[index].Header, 0, []square.HalfRow{block.Square.HalfRow(0)})
		}
		p.sendMessage(ctx, servers, dispersalproto.KindRecord, dispersalproto.EncodeRecord(records[index]))
	}
	_, err = p.notifyServers(ctx, p.relays.colluding, records...)
	return err
}
