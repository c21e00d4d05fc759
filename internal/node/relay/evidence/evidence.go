// Package evidence decides when a relay tells its light nodes that a block is encoded incorrectly, and with what.
package evidence

import (
	"context"
	"slices"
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
	// A block belongs to a series if another header without a joint certificate is at most seriesHeightCount heights below it.
	seriesHeightCount = 4
	// certificateTimeout is how long the notice of a costly proof waits for a rejection certificate.
	certificateTimeout, largeProofCertificateTimeout = 4 * time.Second, 3 * time.Second
)

// Broadcaster is safe for concurrent use, and none of its methods blocks but Run.
type Broadcaster struct {
	// MaxSeriesProofBytes bounds the size of a series' proof times the relay's connections.
	MaxSeriesProofBytes int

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
		runtime: runtime, replica: replica, catalog: records, clients: clients, MaxSeriesProofBytes: 256 << 20,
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

// HandleFraudProof reports whether the relay needs a certificate in place of a compact proof.
func (b *Broadcaster) HandleFraudProof(record ledger.Record) (needsCertificate bool) {
	notice, isNotice := b.catalog.FindEvidence(record.Summarize()).(*lightproto.FraudNotice)
	switch {
	case !isNotice:
	case !b.isProofCostly(record.Summarize(), min(notice.ProofSize, square.MaxCompactProofSize)):
		b.BroadcastNotice(notice)
	case square.IsCompactProofSize(notice.ProofSize):
		go b.broadcastUnlessCertified(notice, certificateTimeout)
		return true
	default:
		go b.broadcastUnlessCertified(notice, largeProofCertificateTimeout)
	}
	return false
}

func (b *Broadcaster) isProofCostly(summary ledger.Summary, proofSize int) bool {
	isOtherUncertified := func(other ledger.Summary) bool {
		return other.Hash != summary.Hash && !other.Flags.Has(ledger.FlagJointCertified)
	}
	return b.clients.CountConnections() > b.MaxSeriesProofBytes/proofSize && slices.ContainsFunc(
		b.replica.Ledger().ListSummaries(max(summary.Height, seriesHeightCount+1)-seriesHeightCount, summary.Height, 512), isOtherUncertified)
}

// broadcastUnlessCertified sends notice if no rejection certificate arrives within timeout,
// or at once if the relay has no links to a storage quorum.
func (b *Broadcaster) broadcastUnlessCertified(notice *lightproto.FraudNotice, timeout time.Duration) {
	network := b.runtime.Network
	hasQuorum := network.CountNodes(roster.RoleStorage, b.runtime.Mesh.IsConnected) >= network.Quorum()
	if !hasQuorum || timing.Sleep(b.lifetime, timeout) {
		if record, _ := b.replica.Ledger().Get(notice.HeaderHash); !catalog.HasCredibleRejection(record.Flags()) {
			b.BroadcastNotice(notice)
		}
	}
}

// HandleRejectionCertificate broadcasts the certificate of record, unless the relay knows the block to be valid.
func (b *Broadcaster) HandleRejectionCertificate(record ledger.Record) {
	if hash := record.Header.Hash(); catalog.HasCredibleRejection(record.Flags()) {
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
