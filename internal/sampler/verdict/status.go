package verdict

import (
	"fmt"
	"slices"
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

// Evidence is what a verdict of StatusRejected rests on. It is empty for other verdicts.
type Evidence string

const (
	// EvidenceFraudProof means that the node verified a fraud proof itself.
	EvidenceFraudProof Evidence = "fraud_proof"
	// EvidenceCertificate means that two thirds of the storage nodes and half of the relays signed a rejection.
	EvidenceCertificate Evidence = "rejection_certificate"
)
