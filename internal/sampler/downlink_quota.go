package sampler

import (
	"errors"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// These sizes in bytes are several times those of an honest relay's traffic.
const (
	// linkMessageOverhead is charged for each link message, so that empty ones count too.
	linkMessageOverhead = 256
	// Every relay sends a greeting, evidence and recovery calls unasked.
	standbyByteBurst, standbyBytesPerSecond, standbyBytesPerInterval = 1 << 20, 4 << 10, 8 << 10
	// An entry adds headers, hints and statuses of circuits. It may send entryQuotaFactor times as much.
	entryQuotaFactor = 8
	// A request allows for its answer: per message, per height of a circuit or a query, and per part of a proof.
	creditPerRequest, creditPerHeight, creditPerPart = 4 << 10, 16 << 10, 33 << 10
	maxDownlinkCredit                                = 32 << 20
)

// downlinkQuota bounds the bytes that one relay can make the node read, whatever its messages are.
type downlinkQuota struct {
	credit      int
	unrequested *rate.Limiter // nil before the first message
}

func (q *downlinkQuota) creditRequest(request lightproto.Message) {
	credit := creditPerRequest
	switch typed := request.(type) {
	case *lightproto.Open:
		credit += creditPerHeight * int(typed.Heights.Last+1-typed.Heights.First)
	case *lightproto.GetHeaders:
		credit += 2 * creditPerHeight * int(typed.Heights.Last+1-typed.Heights.First)
	case *lightproto.GetFraudParts:
		credit += creditPerPart * typed.PartCount
	}
	q.credit = min(q.credit+credit, maxDownlinkCredit)
}

// chargeDownlink fails if a link message of size bytes exceeds the quota of c. Its relay then counts
// as a forger, because a new connection would have a new quota.
func (s *Sampler) chargeDownlink(c *connection, size int) error {
	q := &c.downlinkQuota
	if q.unrequested == nil {
		q.unrequested = rate.NewLimiter(rate.Limit(standbyBytesPerSecond+standbyBytesPerInterval/s.Network.MinBlockInterval.Seconds()), standbyByteBurst)
	}
	cost := size + linkMessageOverhead
	q.credit, cost = max(0, q.credit-cost), max(0, cost-q.credit)
	if c == s.entry.connection {
		cost /= entryQuotaFactor
	}
	if !q.unrequested.AllowN(s.now, cost) {
		s.recordForgery(c)
		return errors.New("unrequested messages exceed the connection's quota")
	}
	return nil
}
