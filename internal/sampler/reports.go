package sampler

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// reportDelay is how long a block is sampled before it is reported as unknown.
const reportDelay = 2 * time.Second

const (
	// ReasonRelaysFull is the reason of an "unknown" verdict while no relay has capacity for the node.
	ReasonRelaysFull = "the relays that the node has tried are full"
	// ReasonPruned and ReasonTooOld are those of a block that the network, or the node, no longer holds.
	ReasonPruned = "the block has been pruned: it is past the network's retention"
	ReasonTooOld = "the height is before this node's first block or past its retention window"

	reasonAvailable    = "both certificates and all 32 samples are valid"
	reasonProof        = "a fraud proof shows that the block is encoded incorrectly"
	reasonCertificate  = "a rejection certificate of storage nodes and relays states that the block is encoded incorrectly"
	reasonUncertified  = "the header lacks the certificates of storage nodes and relays"
	reasonIncomplete   = "some of the 32 samples have not arrived"
	reasonNoHeader     = "the header has not been received"
	reasonDisconnected = "not connected to a relay"
	reasonNotRequested = "the node samples on demand, and this block is not requested"
	reasonUnconfirmed  = "too few relays have confirmed that the block is within retention"
)

// Verdict is a light node's answer about one block.
type Verdict struct {
	Height uint64 `json:"height"`
	// HeaderHash is zero if the node knows no header for Height.
	HeaderHash header.Hash    `json:"header_hash"`
	Status     verdict.Status `json:"status"`
	// Reason is never empty.
	Reason string `json:"reason"`
	// Evidence is empty unless the block is rejected.
	Evidence verdict.Evidence `json:"evidence,omitempty"`
}

// GetVerdict returns the verdict on the first header at height that was found
// available. Failing that it prefers a certified header, then a rejected one.
func (s *Sampler) GetVerdict(height uint64) Verdict {
	switch b := s.blocks.SelectBlock(height); {
	case b != nil:
		return s.newVerdict(b)
	case s.backlog.IsReportedPruned(height):
		return Verdict{Height: height, Reason: ReasonPruned}
	case height < s.backlog.FirstHeight() && !s.backlog.IsHeightRequested(height):
		return Verdict{Height: height, Reason: ReasonTooOld}
	}
	return Verdict{Height: height, Reason: s.explainUnknown(reasonNoHeader)}
}

// GetHeaderVerdict returns the verdict on the header with hash. Height is 0 if the header is not known.
func (s *Sampler) GetHeaderVerdict(hash header.Hash) Verdict {
	if b := s.blocks.Find(hash); b != nil {
		return s.newVerdict(b)
	}
	return Verdict{HeaderHash: hash, Reason: s.explainUnknown(reasonNoHeader)}
}

// ListVerdicts returns the verdict on every header that the node holds, in ascending order of height.
func (s *Sampler) ListVerdicts() (verdicts []Verdict) {
	for _, b := range s.blocks.List() {
		verdicts = append(verdicts, s.newVerdict(b))
	}
	return verdicts
}

// IsPruned reports whether most of the node's relays say that height has left the network's retention.
func (s *Sampler) IsPruned(height uint64) bool { return s.blocks.IsHeightPruned(height) }

func (s *Sampler) newVerdict(b *verdict.Block) Verdict {
	v := Verdict{Height: b.Height, HeaderHash: b.Hash, Status: b.Status(), Evidence: b.Evidence()}
	switch {
	case b.IsAvailable():
		v.Reason = reasonAvailable
	case v.Evidence == verdict.EvidenceCertificate:
		v.Reason = reasonCertificate
	case v.Evidence == verdict.EvidenceFraudProof:
		v.Reason = reasonProof
	case s.backlog.IsReportedPruned(b.Height):
		v.Reason = ReasonPruned
	case b.IsAwaitingSamples() && b.HasAllSamples():
		v.Reason = reasonUnconfirmed
	case b.Sampling != nil && !b.IsAwaitingSamples():
		v.Reason = s.explainUnknown(reasonUncertified)
	default:
		v.Reason = s.explainUnknown(reasonIncomplete)
	}
	return v
}

func (s *Sampler) explainUnknown(reason string) string {
	switch {
	case s.backlog.IsOnDemand() && !s.backlog.HasRequests():
		return reasonNotRequested
	case s.connections.IsRefused():
		return ReasonRelaysFull
	case !s.connections.IsConnected():
		return reasonDisconnected
	}
	return reason
}

// reportOverdueBlocks reports, and stores the cells of, the blocks whose verdict is late.
func (s *Sampler) reportOverdueBlocks() {
	for _, b := range s.blocks.Pending() {
		if !s.environment.HasPassed(b.StartedAt.Add(reportDelay)) {
			continue
		}
		s.blocks.SaveBlock(b)
		if v := s.newVerdict(b); v.Reason != b.ReportedReason && s.connections.HasEntry() {
			b.ReportedReason, s.verdicts = v.Reason, append(s.verdicts, v)
		}
	}
}

// Progress describes how far a light node has got. light.NodeStatus documents the fields that it shares.
type Progress struct {
	Head, FirstHeight, AvailableThrough uint64
	Backlog, Connections                int
	Connected, Subscribed               bool
	// IsUnanswered and IsRefused report that the node is not connected because a relay ignores its requests, or because relays are full.
	IsUnanswered, IsRefused bool
}

// GetProgress returns the current Progress.
func (s *Sampler) GetProgress() Progress {
	firstHeight, availableThrough := s.backlog.FindAvailableRun()
	isConnected := s.connections.IsConnected()
	return Progress{
		Head: s.blocks.Head(), FirstHeight: firstHeight, AvailableThrough: availableThrough,
		Backlog: s.backlog.CountUndecided(), Connections: s.connections.CountWorking(),
		Connected: isConnected, Subscribed: isConnected && s.circuits.IsSubscribed(),
		IsUnanswered: s.connections.IsUnanswered(), IsRefused: s.connections.IsRefused(),
	}
}
