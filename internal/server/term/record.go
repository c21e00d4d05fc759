// Package term decides which producer process may use which heights.
//
// A starting process claims the next term from a witness quorum, learns the recent headers of a start quorum, and stores
// an allocation that assigns each height to one term. Servers vote for and witness only the headers that the
// allocation admits, so a process that was replaced gets no receipt that its successor does not know.
// A standby claims a term only after storage nodes have found no active producer. docs/durability.md has the argument, and docs/formats/terms.md the formats.
package term

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	formatVersion   = 1
	signatureDomain = "dasnet/term/v1"

	// HistoryLength is the number of heights that a starting producer learns and allocates. It exceeds
	// the 4,096 heights below its latest vote at which a storage node still votes.
	HistoryLength = 5120
	// unusedTerm owns the heights that no header may use.
	unusedTerm = math.MaxUint64

	spanSize      = 8 + 8
	maxRecordSize = 3*8 + 4 + (HistoryLength+1)*spanSize + ed25519.SignatureSize
)

var errPremature = errors.New("the term is ahead of the clock, or of the chain of epochs")

// getTermLimit returns the highest valid term at now: the Unix time in milliseconds. Honest terms rise by one and
// stay far below it. Whatever term a leaked key signs is thus either ignored, or has a valid successor a moment later.
func getTermLimit(now time.Time) uint64 { return uint64(max(now.UnixMilli(), 0)) }

// Span assigns the heights from FirstHeight up to the next Span to one term.
type Span struct{ FirstHeight, Term uint64 }

// Record is a producer process's signed claim of a term or, if Revision is not 0, its allocation.
// The zero Record precedes all others, and needs no signature.
type Record struct {
	Term uint64
	// Revision counts the allocations of Term. They all have the same Spans.
	Revision uint64
	// ProcessID is drawn at the start of the process.
	ProcessID uint64
	// Spans are in ascending order of height, and the last one belongs to Term. A claim has none.
	Spans     []Span
	Signature [ed25519.SignatureSize]byte
}

// IsAfter reports whether r supersedes other.
func (r Record) IsAfter(other Record) bool {
	return cmp.Or(cmp.Compare(r.Term, other.Term), cmp.Compare(r.Revision, other.Revision)) > 0
}

// GetFirstHeight returns the first height that an allocation assigns to its own term, or 0.
func (r Record) GetFirstHeight() uint64 {
	if len(r.Spans) == 0 {
		return 0
	}
	return r.Spans[len(r.Spans)-1].FirstHeight
}

// Admits reports whether the allocation r lets a header of term use height. It restricts neither
// its own and later terms nor the heights below its first span.
func (r Record) Admits(height, term uint64) bool {
	index, isFirst := slices.BinarySearchFunc(r.Spans, height, func(span Span, height uint64) int { return cmp.Compare(span.FirstHeight, height) })
	if !isFirst {
		index--
	}
	return term >= r.Term || index < 0 || r.Spans[index].Term == term
}

// Allocate returns the spans of newTerm, which follows the allocation r. terms holds the terms of the known headers
// by height. The heights from firstHeight to lastHeight stay with the headers that r admits, or else unused.
func (r Record) Allocate(newTerm, firstHeight, lastHeight uint64, terms map[uint64][]uint64) (spans []Span) {
	for height := firstHeight; height <= lastHeight; height++ {
		owner := uint64(unusedTerm)
		for _, term := range terms[height] {
			if r.Admits(height, term) && (owner == unusedTerm || term > owner) {
				owner = term
			}
		}
		if len(spans) == 0 || spans[len(spans)-1].Term != owner {
			spans = append(spans, Span{height, owner})
		}
	}
	return append(spans, Span{lastHeight + 1, newTerm})
}

// Sign returns r with the signature of a producer's key.
func (r Record) Sign(network *roster.Network, key *roster.PrivateKey) Record {
	copy(r.Signature[:], ed25519.Sign(key.Identity, r.encodePreimage(network)))
	return r
}

// verifySignature accepts the key of any of signers.
func (r Record) verifySignature(network *roster.Network, signers []roster.Member) error {
	preimage := r.encodePreimage(network)
	if !slices.ContainsFunc(signers, func(producer roster.Member) bool {
		return ed25519.Verify(producer.IdentityKey, preimage, r.Signature[:])
	}) {
		return fmt.Errorf("the record of term %d has an invalid producer signature", r.Term)
	}
	return nil
}

// encodePreimage names the epoch, because each has terms of its own.
func (r Record) encodePreimage(network *roster.Network) []byte {
	return r.appendBody(slices.Concat([]byte(signatureDomain), network.ID[:], network.LinkHash[:]))
}

func (r Record) appendBody(dst []byte) []byte {
	return wire.AppendList(appendUint64s(dst, r.Term, r.Revision, r.ProcessID), r.Spans, func(span Span, dst []byte) []byte {
		return appendUint64s(dst, span.FirstHeight, span.Term)
	})
}

func (r Record) appendTo(dst []byte) []byte { return append(r.appendBody(dst), r.Signature[:]...) }

func readRecord(reader *wire.Reader) Record {
	record := Record{Term: reader.ReadUint64(), Revision: reader.ReadUint64(), ProcessID: reader.ReadUint64()}
	record.Spans = wire.ReadList(reader, spanSize, func(reader *wire.Reader) Span { return Span{reader.ReadUint64(), reader.ReadUint64()} })
	reader.ReadInto(record.Signature[:])
	if (record.Revision == 0) != (len(record.Spans) == 0) || len(record.Spans) > HistoryLength+1 || record.GetFirstHeight() > header.MaxHeight {
		reader.Fail(fmt.Errorf("revision %d of term %d has %d spans up to height %d", record.Revision, record.Term, len(record.Spans), record.GetFirstHeight()))
	}
	return record
}

func appendUint64s(dst []byte, values ...uint64) []byte {
	for _, value := range values {
		dst = binary.BigEndian.AppendUint64(dst, value)
	}
	return dst
}

func newMessageReader(payload []byte) *wire.Reader {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(formatVersion)
	return reader
}
