package voting

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestVotesForInventedHashesEvictOnlyTheirSendersVotes(t *testing.T) {
	table := newRelayVoteTable(&roster.Network{Relays: make([]roster.Member, 6)})
	honest := RelayVoteMessage{Hash: header.Hash{31: 1}}
	for relayIndex := range 4 {
		table.addVote(relayIndex, honest)
	}
	for index := range 10 * maxVotesPerRelay {
		table.addVote(0, RelayVoteMessage{Hash: header.Hash{byte(index), byte(index >> 8)}})
	}
	if len(table.tallies) != maxVotesPerRelay+1 {
		t.Errorf("%d tallies, expected %d", len(table.tallies), maxVotesPerRelay+1)
	}
	if votes := table.takePendingVotes(table.takeScheduledTallies()[honest.Hash]); len(votes) != 3 {
		t.Errorf("%d votes remain, expected those of relays 1 to 3", len(votes))
	}
}
