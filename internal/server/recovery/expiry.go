package recovery

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/dispersal"
)

// NeedsBlock reports whether a server should restore the block of hash if it is
// missing: its header is known, not rejected, and within the retention window of
// this node and of its peers. Shard files may be pruned before their ledger
// records, so the presence of a record does not suffice.
func NeedsBlock(replica *dispersal.Replica, hash header.Hash) bool {
	record, found := replica.Ledger().Get(hash)
	return found && !record.Rejected && !replica.IsPrunedByPeers(record.Header.Height) &&
		!replica.Ledger().IsExpired(record)
}
