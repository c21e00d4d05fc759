package voting

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// announcementTimeout is the least time that a relay waits for the producer before it asks the witnesses itself.
	announcementTimeout = time.Second
	confirmationTimeout = 5 * time.Second
	// confirmationAttemptCount bounds the work for one tally. The repair of joint certificates causes further ones.
	confirmationAttemptCount = 10
	maxConfirmationCount     = 2 * header.HeightWindow
)

// witnessGate withholds a joint certificate until a witness quorum has its header, so that no later producer uses the
// height of an available block. The storage certificate does not prove that: its aggregator may be malicious.
type witnessGate struct {
	certifier     *RelayCertifier
	announcements *witness.Announcements
	confirmations sync.WaitGroup

	mutex sync.Mutex
	// cancels ends each confirmation in progress.
	cancels map[header.Hash]context.CancelFunc
}

func newWitnessGate(certifier *RelayCertifier) *witnessGate {
	g := &witnessGate{certifier: certifier, cancels: map[header.Hash]context.CancelFunc{}}
	g.announcements = witness.NewAnnouncements(certifier.runtime.Mesh, g.handleWitnessed)
	return g
}

// admitRecord reports whether record's header is witnessed. If not, it schedules the header's tally once it is.
// The producer of a header of term 0 has reserved its height on a witness quorum.
func (g *witnessGate) admitRecord(ctx context.Context, record ledger.Record) bool {
	hash := record.Header.Hash()
	if record.Header.Term == 0 || witness.IsWitnessedBy(g.certifier.runtime.Network, record.Certificate) || g.certifier.replica.WasCertified(hash) {
		return true
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if timing.IsClosed(g.announcements.GetSignal(hash)) {
		return true
	}
	if g.cancels[hash] == nil && len(g.cancels) < maxConfirmationCount {
		ctx, cancel := context.WithCancel(ctx)
		g.cancels[hash] = cancel
		g.confirmations.Go(func() {
			defer cancel()
			g.confirmHeader(ctx, hash)
			g.mutex.Lock()
			defer g.mutex.Unlock()
			delete(g.cancels, hash)
		})
	}
	return false
}

func (g *witnessGate) confirmHeader(ctx context.Context, hash header.Hash) {
	replica := g.certifier.replica
	for range confirmationAttemptCount {
		if !timing.Sleep(ctx, announcementTimeout+rand.N(announcementTimeout)) {
			return
		}
		record, _ := replica.Ledger().Get(hash)
		if record.Certificate == nil || record.JointCertificate != nil {
			return
		}
		if replica.Witnesses().CheckLinks() != nil || !replica.IsAdmittedByTerm(record.Header) {
			continue
		}
		requestCtx, cancel := context.WithTimeout(ctx, confirmationTimeout)
		err := replica.Witnesses().ConfirmInMemory(requestCtx, record.Header, record.Certificate)
		if cancel(); err == nil {
			g.announcements.MarkWitnessed(hash)
			return
		}
	}
}

func (g *witnessGate) handleWitnessed(hash header.Hash) {
	g.mutex.Lock()
	if cancel := g.cancels[hash]; cancel != nil {
		cancel()
	}
	g.mutex.Unlock()
	g.certifier.votes.scheduleTally(hash)
}
