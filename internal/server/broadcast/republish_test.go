package broadcast

import (
	"maps"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestRepublishersChooseTheSameForwardersExceptForUnreachableOnes(t *testing.T) {
	runFixture(t, 24, 6, func(t *testing.T, f *fixture) {
		extended := f.extendBlock(1 << 20)
		signed := header.Sign(f.network, f.keys[producerID], 1, extended.Commitment())
		republish := func() map[roster.NodeID][]int {
			f.rows = map[roster.NodeID][]int{}
			Republish(f.runtime, signed, extended)
			return f.rows
		}
		first := republish()
		unreachable := slices.Collect(maps.Keys(first))[0]
		f.disconnected[unreachable] = true
		for forwarder, rows := range republish() {
			expected, wasForwarder := first[forwarder]
			if !wasForwarder {
				expected = first[unreachable]
			}
			if forwarder == unreachable || !slices.Equal(rows, expected) || len(f.rows) != len(first) {
				t.Errorf("%v is one of %d forwarders with the rows %v, expected one of %d with %v", forwarder, len(f.rows), rows, len(first), expected)
			}
		}
	})
}
