package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// Each formatVersion only adds optional fields to the previous one, so one decoder reads all.
	formatVersion = 3
	checksumSize  = 4

	// MaxRecordSize is the largest number of bytes that Record.Append adds.
	MaxRecordSize = header.MaxSize + 1 + square.ShardCount*32 + 2 + header.MaxCertificateSize +
		2*(2+header.MaxJointCertificateSize)
)

// Flags is the set of facts that a node knows about one header. Facts are only
// ever added.
type Flags uint8

// The facts of a record. FlagHeader is set for every stored record.
const (
	FlagHeader Flags = 1 << iota
	FlagShardRoots
	FlagCertified
	FlagRejected
	FlagVerified
	FlagJointCertified
	FlagRejectionCertified
)

// Has reports whether f contains at least one flag of mask.
func (f Flags) Has(mask Flags) bool { return f&mask != 0 }

// Record is what a node knows about one header. ShardRoots and the certificates are
// shared between copies and must not be modified.
type Record struct {
	Header header.Header
	// ShardRoots is nil if the header was only offered by a light node.
	ShardRoots *square.ShardRoots
	// Certificate is the storage certificate, and nil until the header is certified.
	Certificate header.Certificate
	// JointCertificate also has the votes of a quorum of the relays. It is nil until known, and implies Certificate.
	JointCertificate header.Certificate
	// RejectionCertificate is nil until known. It does not imply Rejected, which needs this node's own verification.
	RejectionCertificate header.RejectionCertificate
	// Rejected means that a fraud proof is stored.
	Rejected bool
	// Verified means that this node verified the whole block.
	Verified bool
	// RetentionStart is when this node first saw the header or, if later, one of its certificates or a
	// renewal. It is read from the ledger's retention clock.
	RetentionStart time.Time
	// isVersion1 marks a record that was stored before joint certificates existed. Its receipt and verdicts needed none.
	isVersion1 bool
}

// Summary identifies a record and lists its facts.
type Summary struct {
	Height uint64
	Hash   header.Hash
	Flags  Flags
}

// Summarize returns the Summary of r.
func (r Record) Summarize() Summary {
	return Summary{Height: r.Header.Height, Hash: r.Header.Hash(), Flags: r.Flags()}
}

func compareSummaries(left, right Summary) int {
	return cmp.Or(cmp.Compare(left.Height, right.Height), bytes.Compare(left.Hash[:], right.Hash[:]))
}

// Flags returns the facts that r holds.
func (r Record) Flags() Flags {
	flags := FlagHeader
	if r.ShardRoots != nil {
		flags |= FlagShardRoots
	}
	if len(r.Certificate) > 0 {
		flags |= FlagCertified
	}
	if len(r.JointCertificate) > 0 {
		flags |= FlagJointCertified
	}
	if len(r.RejectionCertificate) > 0 {
		flags |= FlagRejectionCertified
	}
	if r.Rejected {
		flags |= FlagRejected
	}
	if r.Verified {
		flags |= FlagVerified
	}
	return flags
}

// Append appends every field except RetentionStart to dst. The disk format and the
// gossip protocol share this encoding.
func (r Record) Append(dst []byte) []byte {
	dst = append(r.Header.Append(dst), byte(r.Flags()))
	if r.ShardRoots != nil {
		for _, root := range r.ShardRoots {
			dst = append(dst, root[:]...)
		}
	}
	dst = appendCertificate(appendCertificate(dst, r.Certificate), r.JointCertificate)
	return appendCertificate(dst, r.RejectionCertificate)
}

// appendCertificate appends nothing for an absent certificate.
func appendCertificate(dst, certificate []byte) []byte {
	if len(certificate) == 0 {
		return dst
	}
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(certificate))), certificate...)
}

func readCertificate(reader *wire.Reader, maxSize int) header.Certificate {
	size := int(reader.ReadUint16())
	if size > maxSize {
		reader.Fail(fmt.Errorf("certificate size %d exceeds %d", size, maxSize))
	}
	return bytes.Clone(reader.ReadBytes(size))
}

// ReadRecord consumes the output of Record.Append and reports failures through
// reader. It verifies nothing. The result does not alias the input.
func ReadRecord(reader *wire.Reader) Record {
	decoded, flags := header.Read(reader), Flags(reader.ReadUint8())
	record := Record{Header: decoded, Rejected: flags.Has(FlagRejected), Verified: flags.Has(FlagVerified)}
	if flags.Has(FlagShardRoots) {
		record.ShardRoots = new(square.ShardRoots)
		for index := range record.ShardRoots {
			record.ShardRoots[index] = reader.ReadHash()
		}
	}
	if flags.Has(FlagCertified) {
		record.Certificate = readCertificate(reader, header.MaxCertificateSize).Upgrade()
		if flags.Has(FlagJointCertified) {
			record.JointCertificate = readCertificate(reader, header.MaxJointCertificateSize)
		}
	}
	if flags.Has(FlagRejectionCertified) {
		record.RejectionCertificate = header.RejectionCertificate(readCertificate(reader, header.MaxJointCertificateSize))
	}
	if record.Flags() != flags {
		reader.Fail(fmt.Errorf("record flags %#x do not match its fields %#x", flags, record.Flags()))
	}
	return record
}

// encodeStoredRecord returns a database value or, with proof, a log entry.
func encodeStoredRecord(record Record, proof []byte) []byte {
	body := binary.BigEndian.AppendUint64(nil, uint64(record.RetentionStart.UnixNano()))
	version := byte(formatVersion)
	if record.isVersion1 && !record.Flags().Has(FlagJointCertified|FlagRejectionCertified) {
		version = 1 // Nothing else stores isVersion1.
	}
	return encodeVersionedEnvelope(version, append(record.Append(body), proof...))
}

func decodeStoredRecord(value []byte) (record Record, proof []byte, err error) {
	body, err := decodeEnvelope(value)
	if err != nil {
		return Record{}, nil, err
	}
	reader := wire.NewReader(body)
	retentionStart := time.Unix(0, int64(reader.ReadUint64()))
	record = ReadRecord(reader)
	record.RetentionStart, record.isVersion1 = retentionStart, value[0] == 1
	if reader.Len() > 0 {
		proof = bytes.Clone(reader.ReadRemaining())
	}
	if err := reader.Err(); err != nil {
		return Record{}, nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return record, proof, nil
}

// encodeEnvelope returns the version byte, body, and the CRC-32 of both.
func encodeEnvelope(body []byte) []byte { return encodeVersionedEnvelope(formatVersion, body) }

func encodeVersionedEnvelope(version byte, body []byte) []byte {
	value := append(make([]byte, 0, 1+len(body)+checksumSize), version)
	value = append(value, body...)
	return binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value))
}

// decodeEnvelope returns the body, which aliases value.
func decodeEnvelope(value []byte) ([]byte, error) {
	reader := wire.NewReader(value)
	if version := reader.ReadUint8(); version < 1 || version > formatVersion {
		reader.Fail(fmt.Errorf("unsupported version %d, expected 1 to %d", version, formatVersion))
	}
	body := reader.ReadBytes(reader.Len() - checksumSize)
	stored := reader.ReadUint32()
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	if computed := crc32.ChecksumIEEE(value[:len(value)-checksumSize]); computed != stored {
		return nil, fmt.Errorf("%w: checksum %08x, expected %08x", errCorrupt, computed, stored)
	}
	return body, nil
}

// NeedsJointCertificate reports whether a header has a storage certificate, but neither a joint certificate nor a fraud proof.
func (f Flags) NeedsJointCertificate() bool {
	return f.Has(FlagCertified) && !f.Has(FlagJointCertified|FlagRejected)
}
