package adversary

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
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
	// hasOnePath restricts the replies to the circuits with relay 0 as the middle and relay 1 as the exit.
	hasOnePath bool
	// isRefused marks the circuits that get zeros. A middle would drop a frame that omits most replies.
	isRefused map[*exitCircuit]bool
}

func newServedBlock(
	planned attack.Attack, attacked header.Header, encoding attack.Encoding, network scenario.Network,
) *servedBlock {
	geometry := encoding.Square.Geometry()
	block := &servedBlock{
		header: attacked, cells: encoding.Square, withheld: planned.SelectWithheldCells(geometry),
		earlyShare: 1, earlyLimit: math.MaxInt, answersLateCircuits: true, isRefused: map[*exitCircuit]bool{},
	}
	switch {
	case planned.Circuits == attack.CircuitsOnePath:
		block.hasOnePath = true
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

// refuseCircuits chooses among circuits from before the block, which are in arrival order.
func (b *servedBlock) refuseCircuits(circuits []*exitCircuit) {
	circuits = slices.Clone(circuits)
	if b.isShuffled {
		rand.Shuffle(len(circuits), func(i, j int) { circuits[i], circuits[j] = circuits[j], circuits[i] })
	}
	var byClass [onion.ClassCount][]*exitCircuit
	for _, circuit := range circuits {
		byClass[circuit.Class] = append(byClass[circuit.Class], circuit)
	}
	for _, members := range byClass {
		count := int(math.Round(b.earlyShare * float64(len(members))))
		for _, circuit := range members[min(count, b.earlyLimit):] {
			b.isRefused[circuit] = true
		}
	}
}

func (b *servedBlock) isAnswered(circuit *exitCircuit, exit roster.NodeID) bool {
	if b.hasOnePath {
		return circuit.middle.Index == 0 && exit.Index == 1
	}
	return !b.isRefused[circuit]
}

// appendSample appends zeros for a withheld cell, so that the other samples of its reply still count.
func (b *servedBlock) appendSample(dst []byte, cell onion.Cell, isAnswered bool) []byte {
	geometry := b.cells.Geometry()
	if !isAnswered || b.withheld.Contains(geometry.LocateCell(cell.ShardIndex, cell.CellIndex)) {
		return append(dst, make([]byte, geometry.SampleSize())...)
	}
	return b.cells.AppendSample(dst, cell.ShardIndex, cell.CellIndex)
}
