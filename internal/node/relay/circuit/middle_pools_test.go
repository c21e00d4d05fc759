package circuit

import (
	"math/rand/v2"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

func TestAnsweredIDDoesNotDependOnThePreviousResult(t *testing.T) {
	const height = 5
	random := rand.New(rand.NewPCG(1, 2))
	link, previousID := &entryLink{circuits: map[uint64]*middleCircuit{}, lastID: 1000}, uint64(0)
	for range 2000 {
		switch circuitID := link.lastID - random.Uint64N(6); random.IntN(40) {
		case 0: // A new link starts at any ID.
			link.circuits, link.lastID = map[uint64]*middleCircuit{}, 1000+random.Uint64()>>1
		case 1, 2, 3:
			delete(link.circuits, circuitID)
		case 4, 5, 6, 7, 8, 9:
			link.lastID += 1 + random.Uint64N(2)
			link.circuits[link.lastID] = &middleCircuit{lifetime: lifetime{heights: onion.HeightRange{First: height + random.Uint64N(2), Last: height + 3}}}
		default:
			if c := link.circuits[circuitID]; c != nil && c.heights.Contains(height) {
				c.repliedMask |= c.getHeightBit(height)
			}
		}
		previousID = link.findAnsweredID(height, previousID)
		if expected := link.findAnsweredID(height, 0); previousID != expected {
			t.Fatalf("answered ID is %d, expected %d", previousID, expected)
		}
	}
}
