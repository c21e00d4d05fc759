package verdict

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

const allShards = 1<<square.ShardCount - 1

// Block is what a node remembers of a header during its retention window.
type Block struct {
	Hash   header.Hash
	Height uint64
	// FirstSeen is from the store's clock. The certificate and the verdict renew it, so that waiting does not shorten the retention.
	FirstSeen time.Time
	// IsRequested is set if the node sampled the block only because its user asked for it.
	IsRequested bool

	status           Status
	isFirstAvailable bool
	// isRejectionCertified is set if a certificate, and not a fraud proof, rejected the block.
	isRejectionCertified bool
	storedCellCount      int // -1 until a record is stored.
	// Sampling is nil once the status is final, and until a stored block is announced again.
	*Sampling
}

// Sampling is the state of a block without a final verdict.
type Sampling struct {
	// StartedAt is when the node verified the joint certificate, or else the header.
	StartedAt time.Time
	// ReportedReason is the reason of the last unknown verdict that the node has reported.
	ReportedReason string
	Attempts

	header     header.Header
	shardRoots *square.ShardRoots
	// certificate is the verified joint certificate, or nil. isOld is set if the block was not recent when it arrived.
	certificate header.Certificate
	isOld       bool
	// Bit i of these masks is for shard i. storedShards is the value of verifiedShards at the last write.
	verifiedShards, storedShards uint32
	// samples holds the verified samples that rank highest for retention.
	samples        [square.ShardCount][]byte
	retentionOrder [square.ShardCount]int
	// servingRelays holds the relays of the circuits that delivered samples. lacksServingRelays is set once a class is requested again to add some.
	servingRelays      []int
	lacksServingRelays bool
}

// Attempts describes the requests for a block's samples. Package circuits writes it, and no verdict depends on it.
type Attempts struct {
	RequestedShards uint32
	// FaultScore is the sum of the faults of the block's replies.
	FaultScore int
	// EntryFaults holds, for each fault in FaultScore that an entry may have caused, that entry's relay index.
	EntryFaults []int
	// Samples are not requested before RetryAt. The entry has been asked for them
	// since AskedAt, and owes them from DueAt on if standbys have delivered DueHeight.
	RetryAt, AskedAt, DueAt time.Time
	DueHeight               uint64
}

// Status returns the block's verdict.
func (b *Block) Status() Status { return b.status }

// Evidence returns what the block's rejection rests on.
func (b *Block) Evidence() Evidence {
	switch {
	case !b.IsRejected():
		return ""
	case b.isRejectionCertified:
		return EvidenceCertificate
	}
	return EvidenceFraudProof
}

// IsAvailable reports whether the status is StatusAvailable.
func (b *Block) IsAvailable() bool { return b.status == StatusAvailable }

// IsRejected reports whether the status is StatusRejected.
func (b *Block) IsRejected() bool { return b.status == StatusRejected }

// IsAwaitingSamples reports whether the block has a verified joint certificate and no final verdict.
func (b *Block) IsAwaitingSamples() bool { return b.Sampling != nil && b.certificate != nil }

// IsDecidedOrSampling reports whether the node needs no further announcement of the block.
func (b *Block) IsDecidedOrSampling() bool { return b.status != StatusUnknown || b.IsAwaitingSamples() }

// HasStoredCells reports whether the block's record holds a cell.
func (b *Block) HasStoredCells() bool { return b.storedCellCount > 0 }

// Geometry returns the shape of the block's square.
func (s *Sampling) Geometry() square.Geometry { return s.header.Commitment.Geometry() }

// LacksClass reports whether a sample of class has not been verified.
func (s *Sampling) LacksClass(class onion.Class) bool {
	return class.ShardMask()&^s.verifiedShards != 0
}

// HasAllSamples reports whether one sample of each shard has been verified.
func (s *Sampling) HasAllSamples() bool { return s.verifiedShards == allShards }

// WasOld reports whether the block was old when its certificate arrived.
func (s *Sampling) WasOld() bool { return s.isOld }

// ListSpentRelays returns the relays that have served the block if it needs others to vouch for its retention, and else nil.
func (s *Sampling) ListSpentRelays() []int {
	if s.lacksServingRelays {
		return s.servingRelays
	}
	return nil
}

// getPrecedence orders the headers of one height.
func (b *Block) getPrecedence() int {
	switch {
	case b.isFirstAvailable:
		return 4
	case b.IsAvailable():
		return 3
	case b.IsAwaitingSamples():
		return 2
	case b.IsRejected():
		return 1
	}
	return 0
}
