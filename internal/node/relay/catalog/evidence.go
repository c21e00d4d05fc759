package catalog

import (
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// maxLoggedBroadcastCount is the number of notices that a light node serves first on each connection.
const maxLoggedBroadcastCount = 2 * header.HeightWindow

// broadcastLog holds the headers of the latest broadcasts of evidence, oldest first.
type broadcastLog struct {
	mutex  sync.Mutex
	hashes []header.Hash
}

// FindEvidence returns the message that tells a light node of the rejection of a header, or nil if there is none.
// It prefers a certificate, which is smaller than any proof.
func (c *Catalog) FindEvidence(summary ledger.Summary) lightproto.Message {
	proofSize := 0
	if summary.Flags.Has(ledger.FlagRejected) {
		proofSize = c.ledger.GetFraudProofSize(summary.Hash)
	}
	if HasCredibleRejection(summary.Flags) {
		if record, _ := c.ledger.Get(summary.Hash); record.RejectionCertificate != nil {
			return &lightproto.Rejection{Header: record.Header, Certificate: record.RejectionCertificate, ProofSize: proofSize}
		}
	}
	if proofSize == 0 {
		return nil
	}
	return &lightproto.FraudNotice{Height: summary.Height, HeaderHash: summary.Hash, ProofSize: proofSize}
}

// HasCredibleRejection reports whether flags include a rejection certificate that no other fact contradicts.
func HasCredibleRejection(flags ledger.Flags) bool {
	return flags.Has(ledger.FlagRejectionCertified) && !flags.Has(ledger.FlagVerified|ledger.FlagJointCertified)
}

// RecordBroadcast adds the evidence against hash to later greetings, even if its height is full.
func (c *Catalog) RecordBroadcast(hash header.Hash) {
	log := &c.broadcasts
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if !slices.Contains(log.hashes, hash) {
		log.hashes = append(log.hashes[max(0, len(log.hashes)+1-maxLoggedBroadcastCount):], hash)
	}
}

// ListBroadcasts returns the latest arguments of RecordBroadcast, oldest first.
func (c *Catalog) ListBroadcasts() []header.Hash {
	c.broadcasts.mutex.Lock()
	defer c.broadcasts.mutex.Unlock()
	return slices.Clone(c.broadcasts.hashes)
}

// ListRecentEvidence returns the evidence for a greeting, from header.HeightWindow heights below the head upward.
func (c *Catalog) ListRecentEvidence() (messages []lightproto.Message) {
	current := c.getTip()
	firstHeight, summaries := current.firstHeight, slices.Clip(current.listSummaries())
	for _, hash := range c.ListBroadcasts() {
		if slices.ContainsFunc(summaries, func(listed ledger.Summary) bool { return listed.Hash == hash }) {
			continue
		}
		if record, found := c.ledger.Get(hash); found && record.Header.Height >= firstHeight {
			summaries = append(summaries, record.Summarize())
		}
	}
	for _, summary := range summaries {
		if evidence := c.FindEvidence(summary); evidence != nil {
			messages = append(messages, evidence)
		}
	}
	return messages
}
