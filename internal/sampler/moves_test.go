package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

func TestChangeOfEntryOpensCircuitsOnlyForOldHeights(t *testing.T) {
	for missedCount := range uint64(lightproto.ReplayedHeightCount + 2) {
		s := newSimulation(t, 64)
		s.publishBlock(s.newBlock(1))
		s.advanceClock(4 * time.Second)
		for height := range missedCount {
			s.published = append(s.published, s.newBlock(height+2))
		}
		s.opened = nil
		s.HandleDisconnect(s.clock, s.primary.relayIndex)
		s.advanceClock(4 * time.Second)
		s.requireAvailableThrough(missedCount + 1)
		expected := int(missedCount) // Renewals.
		if missedCount > lightproto.ReplayedHeightCount {
			expected += square.ShardCount
		}
		if len(s.opened) != expected {
			t.Errorf("%d missed blocks: %d new circuits, expected %d", missedCount, len(s.opened), expected)
		}
	}
}

func TestNewEntryCannotTellWhichShardItServed(t *testing.T) {
	s := newSimulation(t, 64)
	s.nextEntry = slices.Index(s.entryOrder, s.listOpened(7, 1)[0].Exit)
	s.advanceClock(recentExitAge)
	s.opened = nil
	s.HandleDisconnect(s.clock, s.primary.relayIndex)
	s.settleEvents()
	for shardIndex := range square.ShardCount {
		if len(s.listOpened(shardIndex, 1)) != 1 {
			t.Errorf("shard %d has no new circuit, although the new entry was an exit", shardIndex)
		}
	}
}
