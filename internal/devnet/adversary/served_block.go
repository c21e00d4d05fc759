package adversary

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

// maxFirstAskerCount light nodes, or half of all if that is fewer, form attack.AudienceFirstAskers.
const maxFirstAskerCount = 3000

// servedBlock is a block that colluding exits serve, and their choice of circuits and cells.
type servedBlock struct {
	header   header.Header
	cells    *square.Square
	withheld attack.CellSet
	// Of each class's circuits from before the block, the oldest earlyShare are answered, and at most earlyLimit.
	earlyShare float64
	earlyLimit int
	// isShuffled replaces the oldest circuits by random ones.
	isShuffled          bool
	answersLateCircuits bool
}

func newServedBlock(
	planned attack.Attack, attacked header.Header, encoding attack.Encoding, network scenario.Network,
) *servedBlock {
	geometry := encoding.Square.Geometry()
	block := &servedBlock{
		header: attacked, cells: encoding.Square, withheld: planned.SelectWithheldCells(geometry),
		earlyShare: 1, earlyLimit: math.MaxInt, answersLateCircuits: true,
	}
	switch {
	case planned.Block.Behavior == attack.PartialDisclosure:
		block.earlyShare = planned.ComputeAnsweredShare(geometry)
		block.isShuffled = planned.Circuits == attack.CircuitsRandom
		block.answersLateCircuits = false
	case planned.Audience == attack.AudienceFirstAskers:
		block.earlyLimit = min(maxFirstAskerCount, network.LightCount/2) / network.RelayCount
		block.answersLateCircuits = false
	case planned.Audience == attack.AudienceRetries, planned.Audience == attack.AudienceLateJoiners:
		block.earlyLimit = 0
	}
	return block
}

func (b *servedBlock) selectCovering(circuits []*exitCircuit) []*exitCircuit {
	return slices.DeleteFunc(slices.Clone(circuits), func(circuit *exitCircuit) bool {
		return !circuit.Heights.Contains(b.header.Height)
	})
}

// selectAnswered chooses among circuits from before the block, which are in arrival order. It may reorder them.
func (b *servedBlock) selectAnswered(circuits []*exitCircuit) (answered []*exitCircuit) {
	if b.isShuffled {
		rand.Shuffle(len(circuits), func(i, j int) { circuits[i], circuits[j] = circuits[j], circuits[i] })
	}
	var byClass [onion.ClassCount][]*exitCircuit
	for _, circuit := range circuits {
		byClass[circuit.Class] = append(byClass[circuit.Class], circuit)
	}
	for _, members := range byClass {
		count := int(math.Round(b.earlyShare * float64(len(members))))
		answered = append(answered, members[:min(count, b.earlyLimit)]...)
	}
	return answered
}

// appendSample appends zeros for a withheld cell, so that the other samples of its reply still count.
func (b *servedBlock) appendSample(dst []byte, cell onion.Cell) []byte {
	geometry := b.cells.Geometry()
	if b.withheld.Contains(geometry.LocateCell(cell.ShardIndex, cell.CellIndex)) {
		return append(dst, make([]byte, geometry.SampleSize())...)
	}
	return b.cells.AppendSample(dst, cell.ShardIndex, cell.CellIndex)
}
