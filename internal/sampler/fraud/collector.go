// Package fraud obtains the evidence against incorrectly encoded blocks from all of a light node's connections.
// A rejection certificate needs no request. A proof is downloaded only without one, and once. docs/formats/fraud.md gives the rules.
package fraud

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// ExcessRejectionBurst headers beyond the limits on headers may be rejected by each connection, and one more per minimum block interval.
const ExcessRejectionBurst = 4 * header.HeightWindow

// Collector holds the notices and transfers of fraud proofs.
type Collector struct {
	*step.Environment
	connections *connections.Table
	blocks      *verdict.Table
	// sources holds the connections that have sent any evidence.
	sources []*source
	// requestAt is the next time at which Advance has work.
	requestAt time.Time
}

type source struct {
	proofSource
	connection  *connections.Connection
	excessQuota *rate.Limiter
}

// New returns a Collector that rejects blocks.
func New(environment *step.Environment, table *connections.Table, blocks *verdict.Table) *Collector {
	return &Collector{Environment: environment, connections: table, blocks: blocks}
}

func (c *Collector) getSource(connection *connections.Connection) *source {
	if index := slices.IndexFunc(c.sources, func(s *source) bool { return s.connection == connection }); index >= 0 {
		return c.sources[index]
	}
	added := &source{connection: connection, excessQuota: rate.NewLimiter(rate.Every(c.Network.MinBlockInterval), ExcessRejectionBurst)}
	c.sources = append(c.sources, added)
	return added
}

// RemoveConnection follows the end of connection.
func (c *Collector) RemoveConnection(connection *connections.Connection) {
	c.sources = slices.DeleteFunc(c.sources, func(s *source) bool { return s.connection == connection })
}

// HandleMessage reports whether message has rejected a block, or offers a needed proof that the entry does not.
// It fails if the message is unrequested or false, and the caller then closes connection.
func (c *Collector) HandleMessage(connection *connections.Connection, message lightproto.Message) (hasRejected, isNewNotice bool, err error) {
	s := c.getSource(connection)
	var notice *lightproto.FraudNotice
	switch typed := message.(type) {
	case *lightproto.FraudNotice:
		notice = typed
	case *lightproto.FraudPart:
		err = s.addPart(c.Now, typed.Data, func(fraud lightproto.Fraud) (err error) {
			hasRejected, err = c.rejectHeader(s, fraud.Header, func() (bool, error) { return true, c.blocks.RejectByProof(fraud) })
			return err
		})
	case *lightproto.Rejection:
		hasRejected, err = c.rejectHeader(s, typed.Header, func() (bool, error) { return c.blocks.RejectByCertificate(typed) })
		notice = &lightproto.FraudNotice{Height: typed.Header.Height, HeaderHash: typed.Header.Hash(), ProofSize: typed.ProofSize}
	}
	if err != nil {
		c.connections.RecordForgery(connection)
		return false, false, err
	}
	if notice != nil && notice.ProofSize > 0 {
		if isNeeded, _ := c.needsEvidence(s, notice.Height, notice.HeaderHash); isNeeded && s.addOffer(c.newOffer(s, notice)) {
			isNewNotice, err = !c.isOfferedByEntry(notice.HeaderHash), c.connections.ChargeNotice(connection)
		}
	}
	return hasRejected, isNewNotice, err
}

func (c *Collector) isOfferedByEntry(hash header.Hash) bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool { return s.connection == c.connections.Entry() && s.hasOffer(hash) })
}

// needsEvidence is false for a header beyond the limits while s has no quota for it.
func (c *Collector) needsEvidence(s *source, height uint64, hash header.Hash) (isNeeded, exceedsLimits bool) {
	isNeeded, exceedsLimits = c.blocks.NeedsEvidence(height, hash)
	return isNeeded && (!exceedsLimits || s.excessQuota.TokensAt(c.Now) >= 1), exceedsLimits
}

// rejectHeader calls verify if the node needs the evidence of s against rejected.
func (c *Collector) rejectHeader(s *source, rejected header.Header, verify func() (isRejected bool, err error)) (bool, error) {
	hash := rejected.Hash()
	isNeeded, exceedsLimits := c.needsEvidence(s, rejected.Height, hash)
	if !isNeeded {
		return false, nil
	}
	if isRejected, err := verify(); err != nil || !isRejected {
		return false, err
	}
	if exceedsLimits {
		s.excessQuota.AllowN(c.Now, 1)
	}
	for _, other := range c.sources {
		other.cancelProof(hash)
	}
	return true, nil
}

func (c *Collector) newOffer(s *source, notice *lightproto.FraudNotice) proofOffer {
	offer := proofOffer{hash: notice.HeaderHash, proofSize: notice.ProofSize, noticedAt: c.Now, isFromEntry: s.connection == c.connections.Entry()}
	offer.isLeading = c.summarizeTransfers(offer.hash).count > 0 &&
		!slices.ContainsFunc(c.sources, func(other *source) bool { return other.hasCurrentNotice(c.Now, offer.hash) })
	return offer
}

// Advance sends the requests that are due. It needs no entry and no budget, so nothing suspends it.
func (c *Collector) Advance() {
	c.requestAt = time.Time{}
	for _, s := range c.sources {
		request, dueAt := s.takeRequest(c.Now, c.summarizeTransfers)
		if request != nil {
			c.connections.SendMessage(s.connection, request)
		}
		c.requestAt = step.SelectEarlier(c.requestAt, dueAt)
	}
}

// ScheduleTicks registers the collector's deadline.
func (c *Collector) ScheduleTicks() { c.ScheduleTick(c.requestAt) }

func (c *Collector) summarizeTransfers(hash header.Hash) (summary transferSummary) {
	for _, s := range c.sources {
		transfer := s.findTransfer(hash)
		if summary.addTransfer(transfer); transfer != nil && s.connection == c.connections.Entry() {
			summary.entryLateness = min(c.GetReadDelay(), maxEntryLateness)
		}
	}
	return summary
}
