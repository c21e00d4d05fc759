package header

import (
	"crypto/sha256"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// A statement is a message other than a header hash for which storage nodes vote. It starts
// with a domain of its own, such as "dasnet/link-vote/v1", so that no vote counts for another kind.

// SignStatement returns the vote for statement of the storage node that owns key.
func SignStatement(key *roster.PrivateKey, statement []byte) Vote {
	return key.BLS.Sign(statement).Bytes()
}

// NewStatementAggregator is NewAggregator for the votes of SignStatement.
func NewStatementAggregator(network *roster.Network, statement []byte) *Aggregator {
	return &Aggregator{newVoteSet(network.StorageKeys(), network.Quorum(), statement)}
}

// VerifyStatement checks that a quorum of network's storage nodes, and no relay, voted for statement.
func (c Certificate) VerifyStatement(network *roster.Network, statement []byte) error {
	return c.verifyStorageQuorum(network, sha256.Sum256(statement), statement)
}
