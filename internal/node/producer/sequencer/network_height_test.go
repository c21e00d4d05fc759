package sequencer

import (
	"maps"
	"testing"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func newOfflineSequencer(t *testing.T) *epochSequencer {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	runtime := servicetest.NewRuntime(t, transporttest.NewHub(network), network, keys[roster.NodeID{Role: roster.RoleProducer}], t.TempDir())
	log, err := blocklog.Open(runtime.Host, network.MaxBlockSize)
	if err != nil {
		t.Fatal(err)
	}
	return &epochSequencer{Sequencer: &Sequencer{log: log}, runtime: runtime}
}

// reportHeight returns the reports of every server: height if isSelected holds, and otherwise 0.
func (s *epochSequencer) reportHeight(height uint64, isSelected func(roster.NodeID) bool) map[roster.NodeID]uint64 {
	reports := map[roster.NodeID]uint64{}
	for _, node := range s.runtime.Network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
		if reports[node] = 0; isSelected(node) {
			reports[node] = height
		}
	}
	return reports
}

func TestFalseHeadsOfAThirdOfEachRoleNeitherStopNorMisleadTheStart(t *testing.T) {
	s := newOfflineSequencer(t)
	latest := retrieval.Latest{Heads: s.reportHeight(1<<40, func(node roster.NodeID) bool { return node.Index < 2 })}
	if err := s.log.RaiseHeights(1, 0); err != nil {
		t.Fatal(err)
	}
	if height, err := s.getNetworkHeight(latest), s.checkReportedHeads(latest); height != 0 || err != nil {
		t.Errorf("the network's height is %d with error %v, expected 0 and no error", height, err)
	}
}

func TestStartWaitsWhileTooFewServersReportAPrunedHead(t *testing.T) {
	s := newOfflineSequencer(t)
	latest := retrieval.Latest{Heads: s.reportHeight(5, func(node roster.NodeID) bool { return node.Index < 2 })}
	maps.DeleteFunc(latest.Heads, func(node roster.NodeID, _ uint64) bool { return node.Index >= 4 })
	if err := s.checkReportedHeads(latest); err == nil {
		t.Error("the producer starts below a head that 2 of 4 answering servers of each role report")
	}
}

func TestRunningProducerIgnoresAHeightThatOnlyOneRoleReports(t *testing.T) {
	s := newOfflineSequencer(t)
	for _, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
		latest := retrieval.Latest{
			Signed: header.Header{Height: 1_000_000}, SignedHeights: s.reportHeight(1_000_000, func(node roster.NodeID) bool { return node.Role == role }),
		}
		if height := s.getQuorumHeight(latest); height != 0 {
			t.Errorf("the height that only %s nodes report is taken as %d, expected 0", role, height)
		}
	}
}
