// Package catalog decides what a relay tells light nodes about the records of its ledger.
package catalog

import (
	"slices"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// maxListedRecordCount bounds the headers in a greeting or in an answer to GetHeaders.
const maxListedRecordCount = 512

// Catalog turns ledger records into light messages. It is safe for concurrent use.
type Catalog struct {
	ledger          *ledger.Ledger
	isOverRateLimit func(header.Hash) bool
	proofs          proofCache
	broadcasts      broadcastLog
	head            atomic.Pointer[headAnnouncements]
	tip             atomic.Pointer[tip]
}

type headAnnouncements struct {
	height   uint64
	messages []outbox.Message
}

// New returns the Catalog of records. isOverRateLimit is as in dispersal.Replica.
func New(records *ledger.Ledger, isOverRateLimit func(header.Hash) bool) *Catalog {
	c := &Catalog{ledger: records, isOverRateLimit: isOverRateLimit}
	for _, summary := range records.ListNewestUnlisted(maxLoggedBroadcastCount) { // No list by height contains these.
		c.RecordBroadcast(summary.Hash)
	}
	return c
}

// NewAnnouncement requires a record with shard roots.
func NewAnnouncement(record ledger.Record) *lightproto.Announcement {
	return &lightproto.Announcement{Header: record.Header, ShardRoots: *record.ShardRoots, Certificate: record.JointCertificate}
}

// IsSampled reports whether light nodes need samples of record's block.
func IsSampled(record ledger.Record) bool {
	return record.JointCertificate != nil && record.ShardRoots != nil && !record.Rejected
}

// IsAnnounceable reports whether light nodes may learn of record's header. An undecided block
// over the rate limits does not reach them, because the servers may be unable to reject it in time.
func (c *Catalog) IsAnnounceable(record ledger.Record) bool {
	return record.ShardRoots != nil && !record.Rejected &&
		(record.JointCertificate != nil || record.Verified || !c.isOverRateLimit(record.Header.Hash()))
}

// ListCertified returns the records with a joint certificate and a height from firstHeight to lastHeight.
func ListCertified(source *ledger.Ledger, firstHeight, lastHeight uint64) []ledger.Record {
	records := source.List(firstHeight, lastHeight, maxListedRecordCount)
	return slices.DeleteFunc(records, func(record ledger.Record) bool { return record.JointCertificate == nil })
}

// DescribeRecords returns for each record the evidence against it, or else its announcement, or nothing.
func (c *Catalog) DescribeRecords(records ...ledger.Record) (messages []lightproto.Message) {
	for _, record := range records {
		if evidence := c.FindEvidence(record.Summarize()); evidence != nil {
			messages = append(messages, evidence)
		} else if c.IsAnnounceable(record) {
			messages = append(messages, NewAnnouncement(record))
		}
	}
	return messages
}

// AnnounceHead returns the announcements of the sampled blocks at head. It encodes them once for all polls.
func (c *Catalog) AnnounceHead(head uint64) []outbox.Message {
	if cached := c.head.Load(); cached != nil && cached.height == head && len(cached.messages) > 0 {
		return cached.messages
	}
	announcements := &headAnnouncements{height: head}
	for _, record := range ListCertified(c.ledger, head, head) {
		if IsSampled(record) {
			announcements.messages = append(announcements.messages, outbox.EncodeShared(NewAnnouncement(record)))
		}
	}
	c.head.Store(announcements)
	return announcements.messages
}

// GetCertificateAges covers the newest header.HeightWindow heights. A joint certificate
// restarts its record's retention, so the record's age is at most that of the certificate.
func (c *Catalog) GetCertificateAges() *lightproto.CertificateAges {
	message := new(lightproto.CertificateAges)
	for _, record := range c.getTip().listCertified() {
		if age := max(0, c.ledger.GetAge(record)); age < lightproto.MaxCertificateAge {
			message.Ages = append(message.Ages, lightproto.CertificateAge{Height: record.Header.Height, Age: age})
		}
	}
	return message
}
