package sampler

import (
	"fmt"
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// Status is the outcome of sampling one block.
type Status uint8

// The numeric values are stored in block records.
const (
	StatusUnknown Status = iota
	StatusAvailable
	StatusRejected
)

var statusNames = []string{"unknown", "available", "rejected"}

func (s Status) String() string {
	if int(s) >= len(statusNames) {
		return fmt.Sprintf("Status(%d)", s)
	}
	return statusNames[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Status) UnmarshalText(text []byte) error {
	index := slices.Index(statusNames, string(text))
	if index < 0 {
		return fmt.Errorf("status %q is not one of %q", text, statusNames)
	}
	*s = Status(index)
	return nil
}

const (
	reasonAvailable    = "both certificates and all 32 samples are valid"
	reasonUncertified  = "the header lacks the certificates of storage nodes and relays"
	reasonIncomplete   = "some of the 32 samples have not arrived"
	reasonNoHeader     = "the header has not been received"
	reasonDisconnected = "not connected to a relay"
	reasonNotRequested = "the node samples on demand, and this block is not requested"
	reasonPruned       = "the block has been pruned: it is past the network's retention"
	reasonUnconfirmed  = "too few relays have confirmed that the block is within retention"
	reasonTooOld       = "the height is before this node's first block or past its retention window"
)

// Verdict is a light node's answer about one block.
type Verdict struct {
	Height uint64 `json:"height"`
	// HeaderHash is zero if the node knows no header for Height.
	HeaderHash header.Hash `json:"header_hash"`
	Status     Status      `json:"status"`
	// Reason is never empty.
	Reason string `json:"reason"`
	// Evidence is empty unless Status is StatusRejected.
	Evidence Evidence `json:"evidence,omitempty"`
}

// GetVerdict returns the verdict on the first header at height that was found
// available. Failing that it prefers a certified header, then a rejected one.
func (s *Sampler) GetVerdict(height uint64) Verdict {
	blocks := s.blocksByHeight[height]
	if len(blocks) == 0 {
		verdict := Verdict{Height: height, Reason: s.explainUnknown(reasonNoHeader)}
		if s.isReportedPruned(height) {
			verdict.Reason = reasonPruned
		} else if height < s.firstHeight && !s.isHeightDemanded(height) {
			verdict.Reason = reasonTooOld
		}
		return verdict
	}
	return s.newVerdict(selectByPrecedence(blocks))
}

// GetHeaderVerdict returns the verdict on the header with hash. Height is 0 if the header is not known.
func (s *Sampler) GetHeaderVerdict(hash header.Hash) Verdict {
	if b := s.blocks[hash]; b != nil {
		return s.newVerdict(b)
	}
	return Verdict{HeaderHash: hash, Reason: s.explainUnknown(reasonNoHeader)}
}

// ListVerdicts returns the verdict on every header that the node holds, in ascending order of height.
func (s *Sampler) ListVerdicts() (verdicts []Verdict) {
	for _, height := range slices.Sorted(maps.Keys(s.blocksByHeight)) {
		for _, b := range s.blocksByHeight[height] {
			verdicts = append(verdicts, s.newVerdict(b))
		}
	}
	return verdicts
}

// getHeightStatus is the Status of GetVerdict.
func (s *Sampler) getHeightStatus(height uint64) Status {
	if blocks := s.blocksByHeight[height]; len(blocks) > 0 {
		return selectByPrecedence(blocks).status
	}
	return StatusUnknown
}

func selectByPrecedence(blocks []*block) *block {
	return slices.MaxFunc(blocks, func(a, b *block) int { return a.getPrecedence() - b.getPrecedence() })
}

func (b *block) getPrecedence() int {
	switch {
	case b.isFirstAvailable:
		return 4
	case b.status == StatusAvailable:
		return 3
	case b.isAwaitingSamples():
		return 2
	case b.status == StatusRejected:
		return 1
	}
	return 0
}

func (s *Sampler) newVerdict(b *block) Verdict {
	verdict := Verdict{Height: b.height, HeaderHash: b.hash, Status: b.status}
	switch {
	case b.status == StatusAvailable:
		verdict.Reason = reasonAvailable
	case b.status == StatusRejected:
		verdict.Evidence, verdict.Reason = b.explainRejection()
	case s.isReportedPruned(b.height):
		verdict.Reason = reasonPruned
	case b.isAwaitingSamples() && b.verifiedShards == allShards:
		verdict.Reason = reasonUnconfirmed
	case b.sampling != nil && !b.isCertified:
		verdict.Reason = s.explainUnknown(reasonUncertified)
	default:
		verdict.Reason = s.explainUnknown(reasonIncomplete)
	}
	return verdict
}

func (s *Sampler) explainUnknown(reason string) string {
	if s.isOnDemand && len(s.demands) == 0 {
		return reasonNotRequested
	}
	if s.isRefused() {
		return ReasonRelaysFull
	}
	if !s.isConnected() {
		return reasonDisconnected
	}
	return reason
}
