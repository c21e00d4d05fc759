package relay

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// A block belongs to a series if another header without a joint certificate is at most seriesHeightCount heights below it.
	seriesHeightCount = 4
	// defaultMaxSeriesProofBytes bounds the size of a series' proof times the relay's connections.
	defaultMaxSeriesProofBytes = 256 << 20
	// certificateTimeout is how long the notice of a costly proof waits for a rejection certificate.
	certificateTimeout = 4 * time.Second
	// largeProofCertificateTimeout replaces it for a large proof, for which light nodes wait too.
	largeProofCertificateTimeout = 3 * time.Second
)

// isProofCostly reports whether a certificate should replace a proof. It depends on the
// heights and not on the order of the proofs, so all relays choose the same block of a burst.
func (e *entry) isProofCostly(summary ledger.Summary, proofSize int) bool {
	e.mutex.Lock()
	connectionCount := len(e.clients)
	e.mutex.Unlock()
	isOtherUncertified := func(other ledger.Summary) bool {
		return other.Hash != summary.Hash && !other.Flags.Has(ledger.FlagJointCertified)
	}
	return connectionCount > e.maxSeriesProofBytes/proofSize && slices.ContainsFunc(
		e.ledger.ListSummaries(subtractHeights(summary.Height, seriesHeightCount), summary.Height, maxListedRecordCount), isOtherUncertified)
}

// broadcastUnlessCertified sends notice if no rejection certificate arrives within timeout,
// or at once if the relay has no links to a storage quorum.
func (e *entry) broadcastUnlessCertified(notice *lightproto.FraudNotice, timeout time.Duration) {
	network := e.runtime.Network
	hasQuorum := network.CountNodes(roster.RoleStorage, e.runtime.Mesh.IsConnected) >= network.Quorum()
	if !hasQuorum || timing.Sleep(e.sessionContext, timeout) {
		if record, _ := e.ledger.Get(notice.HeaderHash); !hasCredibleRejection(record.Flags()) {
			e.broadcastNotice(notice)
		}
	}
}
