package connections

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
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

const (
	// NoticesPerQueriedHeight exceeds the headers that a server stores for one height.
	NoticesPerQueriedHeight = 16
	// forgerExclusion is how long a node that has other connections does not dial a relay that sent false evidence.
	forgerExclusion = time.Hour
)

// quota bounds the bytes and the fraud notices that one relay can make the node read. Each limiter is nil before its first use.
type quota struct {
	credit         int
	bytes, notices *rate.Limiter
	// exemptions holds the notices that may answer the queries of the last step.RepairDelay, oldest first.
	exemptions []exemption
}

type exemption struct {
	count     int
	expiresAt time.Time
}

func (q *quota) creditRequest(now time.Time, request lightproto.Message) {
	credit, noticeCount := creditPerRequest, 0
	switch typed := request.(type) {
	case *lightproto.Open:
		credit += creditPerHeight * typed.Heights.Len()
	case *lightproto.GetHeaders:
		credit, noticeCount = credit+2*creditPerHeight*typed.Heights.Len(), NoticesPerQueriedHeight*typed.Heights.Len()
	case *lightproto.GetRecord:
		noticeCount = 1
	case *lightproto.GetFraudParts:
		credit += creditPerPart * typed.PartCount
	}
	q.credit = min(q.credit+credit, maxDownlinkCredit)
	if q.removeSpentExemptions(now); noticeCount > 0 {
		q.exemptions = append(q.exemptions, exemption{noticeCount, now.Add(step.RepairDelay)})
	}
}

func (q *quota) removeSpentExemptions(now time.Time) {
	q.exemptions = slices.DeleteFunc(q.exemptions, func(e exemption) bool { return e.count == 0 || now.After(e.expiresAt) })
}

// chargeDownlink fails if a link message of size bytes exceeds the quota of c. Its relay then counts
// as a forger, because a new connection would have a new quota.
func (t *Table) chargeDownlink(c *Connection, size int) error {
	q := &c.quota
	if q.bytes == nil {
		q.bytes = rate.NewLimiter(rate.Limit(standbyBytesPerSecond+standbyBytesPerInterval/t.Network.MinBlockInterval.Seconds()), standbyByteBurst)
	}
	cost := size + linkMessageOverhead
	q.credit, cost = max(0, q.credit-cost), max(0, cost-q.credit)
	if c == t.entry {
		cost /= entryQuotaFactor
	}
	if !q.bytes.AllowN(t.Now, cost) {
		t.RecordForgery(c)
		return errors.New("unrequested messages exceed the connection's quota")
	}
	return nil
}

// ChargeNotice fails if c has exhausted its quota of fraud notices. Greetings and answers to queries list old frauds, and are exempt.
// A failure proves no forgery, because a stall or an earlier query can also cause a burst of notices.
func (t *Table) ChargeNotice(c *Connection) error {
	q := &c.quota
	if q.notices == nil {
		interval := t.Network.MinBlockInterval / lightproto.NoticesPerInterval
		q.notices = rate.NewLimiter(rate.Every(interval), lightproto.NoticeBurst+2*t.Network.BurstBlockCount)
	}
	if q.removeSpentExemptions(t.Now); len(q.exemptions) > 0 {
		q.exemptions[0].count--
	} else if c.isOpen && !q.notices.AllowN(t.Now, 1) {
		return errors.New("fraud notices exceed the network's rate limits")
	}
	return nil
}

// RecordForgery makes the node avoid the relay of c for forgerExclusion.
func (t *Table) RecordForgery(c *Connection) { t.forgedAt[c.RelayIndex] = t.Now }

// IsForger reports whether the node avoids relayIndex after RecordForgery.
func (t *Table) IsForger(relayIndex int) bool {
	forgedAt, found := t.forgedAt[relayIndex]
	return found && t.Now.Sub(forgedAt) < forgerExclusion
}
