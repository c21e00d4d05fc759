package lightproto

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// docs/formats/fraud.md specifies these messages.
const (
	typeFraudNotice   messageType = 16
	typeFraudPart     messageType = 17
	typeRejection     messageType = 18
	typeGetFraudParts messageType = 48
)

const (
	// fraudPartSize leaves room for a part's framing within a buffer of 32 KiB.
	fraudPartSize = 32<<10 - 512
	// FraudWindowPartCount is the number of parts that one request may name. They hold the header and any compact proof.
	FraudWindowPartCount = 1 + (square.MaxCompactProofSize+fraudPartSize-1)/fraudPartSize
)

// FraudNotice reports that the sender has a fraud proof of ProofSize bytes, which GetFraudParts returns.
type FraudNotice struct {
	Height     uint64
	HeaderHash header.Hash
	ProofSize  int
}

func (*FraudNotice) getType() messageType { return typeFraudNotice }

func (m *FraudNotice) appendBody(dst []byte) []byte {
	dst = append(binary.BigEndian.AppendUint64(dst, m.Height), m.HeaderHash[:]...)
	return binary.BigEndian.AppendUint32(dst, uint32(m.ProofSize))
}

func (m *FraudNotice) readBody(reader *wire.Reader) {
	*m = FraudNotice{Height: readHeight(reader), HeaderHash: reader.ReadHash(), ProofSize: readProofSize(reader, 1)}
}

func readProofSize(reader *wire.Reader, minSize int) int {
	size := int(reader.ReadUint32())
	if size < minSize || size > square.MaxFraudProofSize {
		reader.Fail(fmt.Errorf("proof size %d out of range [%d, %d]", size, minSize, square.MaxFraudProofSize))
	}
	return size
}

// GetFraudParts asks for PartCount consecutive parts of an announced proof, from FirstIndex on.
type GetFraudParts struct {
	HeaderHash            header.Hash
	FirstIndex, PartCount int
}

func (*GetFraudParts) getType() messageType { return typeGetFraudParts }

func (m *GetFraudParts) appendBody(dst []byte) []byte {
	return append(append(dst, m.HeaderHash[:]...), byte(m.FirstIndex), byte(m.PartCount))
}

func (m *GetFraudParts) readBody(reader *wire.Reader) {
	*m = GetFraudParts{HeaderHash: reader.ReadHash(), FirstIndex: int(reader.ReadUint8()), PartCount: int(reader.ReadUint8())}
	if m.PartCount < 1 || m.PartCount > FraudWindowPartCount {
		reader.Fail(fmt.Errorf("part count %d out of range [1, %d]", m.PartCount, FraudWindowPartCount))
	}
}

// FraudPart is the next requested part of a proof. Part 0 is the header, and the others are slices of the proof.
type FraudPart struct{ Data []byte }

func (*FraudPart) getType() messageType           { return typeFraudPart }
func (m *FraudPart) appendBody(dst []byte) []byte { return append(dst, m.Data...) }
func (m *FraudPart) readBody(reader *wire.Reader) { m.Data = reader.ReadRemaining() }

// Rejection states that both quorums found a block to be encoded incorrectly.
type Rejection struct {
	Header      header.Header
	Certificate header.RejectionCertificate
	// ProofSize is as in a FraudNotice, or 0 if the sender has no proof. A node that
	// holds a joint certificate of the same header believes neither, and asks for the proof.
	ProofSize int
}

func (*Rejection) getType() messageType { return typeRejection }

func (m *Rejection) appendBody(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint32(m.Header.Append(dst), uint32(m.ProofSize)), m.Certificate...)
}

func (m *Rejection) readBody(reader *wire.Reader) {
	*m = Rejection{Header: header.Read(reader), ProofSize: readProofSize(reader, 0), Certificate: reader.ReadRemaining()}
}

// CountFraudParts returns the number of parts of a proof of proofSize bytes.
func CountFraudParts(proofSize int) int { return 1 + (proofSize+fraudPartSize-1)/fraudPartSize }

// CheckFraudPartSize returns an error unless data has the length of the part at partIndex, which is below CountFraudParts.
func CheckFraudPartSize(proofSize, partIndex int, data []byte) error {
	expectedSize := header.MaxSize
	if partIndex > 0 {
		expectedSize = min(fraudPartSize, proofSize-(partIndex-1)*fraudPartSize)
	} else if len(data) > 0 && data[0] == 1 {
		expectedSize = header.MinSize
	}
	if len(data) != expectedSize {
		return fmt.Errorf("part %d of a fraud proof has %d bytes, expected %d", partIndex, len(data), expectedSize)
	}
	return nil
}

// Fraud is a header and the proof that its block is encoded incorrectly. It travels in parts.
type Fraud struct {
	Header header.Header
	Proof  []byte
}

// NewNotice returns the message that announces f.
func (f *Fraud) NewNotice() *FraudNotice {
	return &FraudNotice{Height: f.Header.Height, HeaderHash: f.Header.Hash(), ProofSize: len(f.Proof)}
}

// ListParts returns all parts of f, which alias f.Proof.
func (f *Fraud) ListParts() []Message {
	parts := []Message{&FraudPart{Data: f.Header.Append(nil)}}
	for data := range slices.Chunk(f.Proof, fraudPartSize) {
		parts = append(parts, &FraudPart{Data: data})
	}
	return parts
}

// HasSubscribe reports whether the link message data contains a Subscribe.
func HasSubscribe(data []byte) (found bool) {
	_ = Decode(data, func(message Message) error { // The caller encoded data.
		found = found || message.getType() == typeSubscribe
		return nil
	})
	return found
}
