// Package evidence decides when a relay tells its light nodes that a block is encoded incorrectly, and with what.
package evidence

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// A proof's notice waits this long for a rejection certificate, which spares every light node the download.
	compactProofDelay, largeProofDelay = time.Second, 4 * time.Second
	// checkInterval is the period at which a waiting notice checks whether a certificate can still replace it.
	checkInterval = 100 * time.Millisecond
)

// Broadcaster is safe for concurrent use, and none of its methods blocks but Run.
type Broadcaster struct {
	runtime          *service.Runtime
	replica          *dispersal.Replica
	catalog          *catalog.Catalog
	clients          *frontend.Frontend
	noticeQuota      *rate.Limiter
	linkChangeCounts []atomic.Uint64 // By relay index.

	// lifetime ends the timers when Run returns.
	lifetime context.Context
	stop     context.CancelFunc
}

// NewBroadcaster returns a Broadcaster that writes to clients.
func NewBroadcaster(runtime *service.Runtime, replica *dispersal.Replica, records *catalog.Catalog, clients *frontend.Frontend) *Broadcaster {
	b := &Broadcaster{
		runtime: runtime, replica: replica, catalog: records, clients: clients,
		noticeQuota:      rate.NewLimiter(rate.Every(runtime.Network.MinBlockInterval/lightproto.NoticesPerInterval), lightproto.NoticeBurst),
		linkChangeCounts: make([]atomic.Uint64, len(runtime.Network.Relays)),
	}
	b.lifetime, b.stop = context.WithCancel(context.Background())
	runtime.Mesh.OnLinkChange(b.repeatUnlistedEvidence)
	return b
}

// Run cancels the pending broadcasts once ctx has ended.
func (b *Broadcaster) Run(ctx context.Context) error {
	<-ctx.Done()
	b.stop()
	return nil
}

// HandleFraudProof broadcasts the notice of a proof of proofSize bytes, unless a rejection certificate replaces it in time.
func (b *Broadcaster) HandleFraudProof(rejected header.Header, proofSize int) {
	notice := &lightproto.FraudNotice{Height: rejected.Height, HeaderHash: rejected.Hash(), ProofSize: proofSize}
	b.runtime.RecordStage("fraud proof", rejected.Height)
	deadline := time.Now().Add(largeProofDelay)
	if square.IsCompactProofSize(proofSize) {
		deadline = time.Now().Add(compactProofDelay)
	}
	go func() {
		if !b.waitForCertificate(notice.HeaderHash, deadline) && b.lifetime.Err() == nil {
			b.BroadcastNotice(notice)
		}
	}()
}

// waitForCertificate returns false at deadline, or as soon as no rejection certificate can be expected: a quorum of
// the storage nodes has voted for the block, or the relay lacks links to a quorum of either role.
func (b *Broadcaster) waitForCertificate(hash header.Hash, deadline time.Time) (isCertified bool) {
	network := b.runtime.Network
	isReachable := func(node roster.NodeID) bool { return node == b.runtime.Self || b.runtime.Mesh.IsConnected(node) }
	for {
		record, _ := b.replica.Ledger().Get(hash)
		switch {
		case record.Certificate != nil || record.JointCertificate != nil:
			return false
		case catalog.HasCredibleRejection(record.Flags()):
			return true
		case network.CountNodes(roster.RoleStorage, isReachable) < network.Quorum(),
			network.CountNodes(roster.RoleRelay, isReachable) < network.RelayQuorum(),
			!time.Now().Before(deadline), !timing.Sleep(b.lifetime, checkInterval):
			return false
		}
	}
}

// HandleRejectionCertificate broadcasts the certificate of record, unless the relay knows the block to be valid.
func (b *Broadcaster) HandleRejectionCertificate(record ledger.Record) {
	if hash := record.Header.Hash(); catalog.HasCredibleRejection(record.Flags()) {
		b.runtime.RecordStage("rejection certificate", record.Header.Height)
		b.broadcast(hash, &lightproto.Rejection{
			Header: record.Header, Certificate: record.RejectionCertificate, ProofSize: b.replica.Ledger().GetFraudProofSize(hash),
		})
	}
}

// BroadcastNotice delays a notice for which light nodes would close their connections.
func (b *Broadcaster) BroadcastNotice(notice *lightproto.FraudNotice) {
	if b.noticeQuota.Allow() {
		b.broadcast(notice.HeaderHash, notice)
		return
	}
	go func() {
		if b.noticeQuota.Wait(b.lifetime) == nil {
			b.broadcast(notice.HeaderHash, notice)
		}
	}()
}

// broadcast logs hash first, so a node that connects meanwhile finds the evidence in its greeting.
func (b *Broadcaster) broadcast(hash header.Hash, evidence lightproto.Message) {
	b.catalog.RecordBroadcast(hash)
	b.clients.Broadcast(evidence)
}
