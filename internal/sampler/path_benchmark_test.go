package sampler

import (
	"testing"

	"github.com/baltra/dasnet/internal/square"
)

// BenchmarkChoose32Paths is a failover without the sealing.
func BenchmarkChoose32Paths(b *testing.B) {
	s := newSimulation(b, 64)
	s.publishBlock(s.newBlock(1))
	b.ReportAllocs()
	for b.Loop() {
		for _, c := range s.circuits {
			s.removeCircuit(c)
		}
		contacts := s.listContacts()
		for shardIndex := range square.ShardCount {
			s.addCircuit(sampleRequest{shardIndex: shardIndex, heights: s.findSubscriptionHeights(shardIndex, 2)}, contacts)
		}
	}
}
