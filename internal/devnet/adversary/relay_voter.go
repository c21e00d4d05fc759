package adversary

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// colludingVoter signs headers without their blocks. If half of the relays
// collude, the honest code of every relay aggregates a forged joint certificate.
type colludingVoter struct {
	runtime *service.Runtime
	// handleVote is this relay's own handler of voting.KindRelayVote.
	handleVote transport.MessageHandler
}

func (v *colludingVoter) captureHandler(next transport.MessageHandler) transport.MessageHandler {
	v.handleVote = next
	return next
}

// voteForRecords votes for the first record, and for the others if they have a storage certificate.
// More votes would only evict these from the relays' tables.
func (v *colludingVoter) voteForRecords(records []ledger.Record) {
	for index, record := range records {
		if index == 0 || record.Certificate != nil {
			v.sendVote(record.Header.Hash())
		}
	}
}

func (v *colludingVoter) sendVote(hash header.Hash) {
	payload := voting.RelayVoteMessage{Hash: hash, Vote: header.SignVote(v.runtime.Key, hash)}.Encode()
	for _, relay := range v.runtime.Network.ListNodes(roster.RoleRelay) {
		if relay == v.runtime.Self {
			_ = v.handleVote(relay, payload) // The sender is a relay and the payload is well-formed.
		} else {
			v.runtime.Mesh.Send(relay, voting.KindRelayVote, transport.PriorityHigh, payload)
		}
	}
}
