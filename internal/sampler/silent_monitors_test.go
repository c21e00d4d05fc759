package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/sampler/connections"
)

// No standby reports the entry, so only keepalives can show the partition.
func TestEntryIsLeftPromptlyWhenItsMonitorsAndTheNextStandbysAreSilentToo(t *testing.T) {
	const relayCount, silentStandbyCount = 64, 4
	runWithSeeds(t, 8, nil, func(t *testing.T, seed byte) {
		s := newSteadySimulation(t, relayCount, seed)
		silent := []int{s.getEntryIndex()}
		standbys := slices.SortedFunc(slices.Values(s.connections.List()), func(a, b *connections.Connection) int { return a.StatusAt.Compare(b.StatusAt) })
		for index, c := range slices.DeleteFunc(standbys, func(c *connections.Connection) bool { return c == s.connections.Entry() }) {
			if index < silentStandbyCount || s.relays[c.RelayIndex].monitor != nil {
				silent = append(silent, c.RelayIndex)
			}
		}
		isSilent := func(relayIndex int) bool { return slices.Contains(silent, relayIndex) }
		s.configureRelays(isSilent, func(relay *testRelay) { relay.isSilent = true })
		s.reportDown(isSilent)
		b := s.publishBlock(s.newBlock(s.getNextHeight()))
		s.advanceClock(connections.PollInterval + time.Duration(len(silent))*time.Second)
		s.requireStatus(b, StatusAvailable)
	})
}

func TestUnansweredKeepalivesDoNotRaiseTheirRate(t *testing.T) {
	const stallCount, stallDuration = 30, 8 * time.Second
	s := newSteadySimulation(t, 64, 1)
	initialPollCount := s.pollCount
	for range stallCount {
		s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
		s.advanceClock(stallDuration)
		s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
		s.publishBlock(s.newBlock(s.getNextHeight()))
	}
	// The entry is polled once per stall, and the last keepalives may be early.
	maxPollCount := int(stallCount*stallDuration/connections.PollInterval) + stallCount + connections.MaxCount
	if pollCount := s.pollCount - initialPollCount; pollCount > maxPollCount {
		t.Errorf("%d polls, expected at most %d", pollCount, maxPollCount)
	}
}
