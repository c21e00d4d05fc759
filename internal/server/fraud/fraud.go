// Package fraud obtains the fraud proofs that peers announce, and keeps what a server knows about a
// block that is mis-encoded without a compact proof. docs/formats/fraud.md specifies both.
package fraud

import (
	"github.com/baltra/dasnet/internal/base/taskgroup"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// Config holds the collaborators of a Puller and of Files.
type Config struct {
	Runtime *service.Runtime
	Tasks   *taskgroup.Group
	Peers   peerset.Set
	Ledger  *ledger.Ledger
}

func (c Config) isRejected(hash header.Hash) bool {
	record, _ := c.Ledger.Get(hash)
	return record.Rejected
}

func (c Config) hasRejectionCertificate(hash header.Hash) bool {
	record, _ := c.Ledger.Get(hash)
	return record.RejectionCertificate != nil
}
