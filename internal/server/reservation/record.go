// Package reservation stores the producer's assignments of heights and idempotency keys on servers.
// They keep a second producer process from publishing another header of a height, and
// outlast the producer's disk. docs/formats/reservations.md specifies the formats.
package reservation

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	formatVersion   = 1
	signatureDomain = "dasnet/reservation/v1"
	recordSize      = 1 + 8 + len(header.Hash{}) + len(Record{}.KeyDigest) + 8 + 1 + ed25519.SignatureSize
)

// Record is the producer's statement that it has assigned a height to a header, for one idempotency key.
type Record struct {
	Height uint64
	Hash   header.Hash
	// KeyDigest is zero for a submission without a key.
	KeyDigest [16]byte
	// Time is that of the first receipt if IsDelivered is set, and otherwise that of the reservation.
	Time time.Time
	// IsDelivered means that the producer may have sent the block's receipt.
	IsDelivered bool
	Signature   [ed25519.SignatureSize]byte
}

// Sign returns r with the signature of key.
func (r Record) Sign(network *roster.Network, key *roster.PrivateKey) Record {
	copy(r.Signature[:], ed25519.Sign(key.Identity, r.encodePreimage(network)))
	return r
}

// supersedesRecord takes a record with the same height, hash and key. An earlier delivered one may be that of a failed delivery.
func (r Record) supersedesRecord(stored Record) bool {
	return r.IsDelivered && (!stored.IsDelivered || r.Time.After(stored.Time))
}

func (r Record) hasValidSignature(network *roster.Network) bool {
	return ed25519.Verify(network.Producer.IdentityKey, r.encodePreimage(network), r.Signature[:])
}

func (r Record) encodePreimage(network *roster.Network) []byte {
	return r.appendSignedFields(slices.Concat([]byte(signatureDomain), network.ID[:]))
}

func (r Record) appendSignedFields(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, formatVersion), r.Height)
	dst = append(append(dst, r.Hash[:]...), r.KeyDigest[:]...)
	return wire.AppendBool(binary.BigEndian.AppendUint64(dst, uint64(r.Time.UnixMilli())), r.IsDelivered)
}

func (r Record) appendTo(dst []byte) []byte {
	return append(r.appendSignedFields(dst), r.Signature[:]...)
}

func readRecord(reader *wire.Reader) (record Record) {
	reader.ExpectVersion(formatVersion)
	record.Height = reader.ReadUint64()
	reader.ReadInto(record.Hash[:])
	reader.ReadInto(record.KeyDigest[:])
	record.Time = time.UnixMilli(int64(reader.ReadUint64()))
	record.IsDelivered = reader.ReadBool()
	reader.ReadInto(record.Signature[:])
	return record
}

func getListSize(recordCount int) int { return 4 + recordCount*recordSize }

func encodeRecords(records []Record) []byte { return wire.AppendList(nil, records, Record.appendTo) }

func decodeRecords(payload []byte) ([]Record, error) {
	reader := wire.NewReader(payload)
	records := wire.ReadList(reader, recordSize, readRecord)
	return records, reader.Finish()
}
