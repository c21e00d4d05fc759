package blocklog

import (
	"fmt"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

// ID names a block. It is also the JSON reply to a submission.
type ID struct {
	Height uint64      `json:"height,omitzero"`
	Hash   header.Hash `json:"header_hash,omitzero"`
}

// GetID returns the ID of a header's block.
func GetID(blockHeader header.Header) ID { return ID{blockHeader.Height, blockHeader.Hash()} }

func (id ID) formatName() string { return fmt.Sprintf("%020d-%s", id.Height, id.Hash) }

// State is a stage in the life of a block. A block moves between the first two, and otherwise only forward.
type State uint8

const (
	// StateMissing means that the block has a height, but the producer lacks its bytes and its certificate:
	// another disk has them, or its file is unusable. A submission of the same bytes makes it pending.
	StateMissing State = iota
	// StatePending means that the block's file is on disk, and that it awaits a certificate.
	StatePending
	// StateCertified means that the block has a certificate, and that this disk has not sent its receipt.
	StateCertified
	// StateDelivered means that a connected client was answered with the receipt of the block, or of one of its blobs.
	StateDelivered
	// StateRemoved means that the block was abandoned or has expired. Its bytes and its keys are new again.
	StateRemoved
)

// Block is a block that has a height.
type Block struct {
	ID
	Epoch uint32
	// Term is 0 if the header has version 1.
	Term   uint64
	Format header.PayloadFormat
	// IsRestored means that an earlier process signed the block.
	IsRestored bool
	// WasCertified means that servers reported a certificate when an election adopted the block.
	WasCertified bool
	// SignedAt is when this process signed or restored the block, or else the time of its file.
	SignedAt time.Time

	// key is the header's KeyDigest, or for version 1 the key in the name of the file.
	key header.KeyDigest
	// isForeign means that another key has signed the header, so this producer could not sign it again.
	isForeign bool
	decided   chan struct{} // closed when the state first exceeds StatePending

	// fileMutex serializes the updates of the block's files. It is acquired before Log.mutex.
	fileMutex    sync.Mutex
	savedReceipt receipt // zero if unknown

	// The remaining fields are guarded by Log.mutex.
	state State
	// receipt.header is zero until the block's bytes or a server have supplied it.
	receipt
	lease *service.Lease // of a pending block
	// expiresAt applies to every state but StatePending.
	expiresAt time.Time
	lostAt    time.Time // see Log.MarkLost
	// waiterCount submissions wait for the receipt. See Log.AddWaiter.
	waiterCount int
	// sendingOffsets has an element for each call of MarkDelivered in progress.
	sendingOffsets []int
	// requiresKey means that the receipt may have been sent from another disk, so no submission without a key joins the block.
	requiresKey bool
	hasFile     bool  // whether its block file may exist
	err         error // why no further receipt may be sent for the first time
}

// Snapshot is the state of a block at one moment.
type Snapshot struct {
	State State
	// Header is signed, or zero if the block was restored and its file is unchecked or unusable.
	Header      header.Header
	Certificate header.Certificate
	// Err wraps ErrAbandoned once the unsent receipts of the block are refused, as in StateRemoved.
	Err error
}

// newBlock returns the block of a signed header.
func newBlock(signed header.Header) *Block {
	return &Block{ID: GetID(signed), Epoch: signed.Epoch, Term: signed.Term, Format: signed.PayloadFormat, key: signed.KeyDigest, receipt: receipt{header: signed}}
}

// Decided is closed once the block is certified or removed.
func (b *Block) Decided() <-chan struct{} { return b.decided }
