package term

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// docs/formats/terms.md specifies these kinds.
const (
	KindRecord    transport.Kind = 30 // a message between the producer and a server: a Record to merge
	KindGetStatus transport.Kind = 31 // statusRequest; the reply is a status
	KindStore     transport.Kind = 37 // a Record from the producer; the reply, an incarnation, follows an fsync
	KindGetReport transport.Kind = 38 // reportRequest from the producer; the reply is a report
	KindSurvey    transport.Kind = 27 // statusRequest from a producer; the reply is a surveyReply
	KindPing      transport.Kind = 29 // an empty request between a producer and a server; the answer is codeActive or codeNotActive
	// KindGetReservations is a request between servers with the fingerprints of the caller's reservations. The reply lists the others.
	KindGetReservations transport.Kind = 62
	// KindSeal is KindGetReport for the final term, from a producer of a later epoch. It is open to anonymous readers.
	KindSeal transport.Kind = 63
)

// codeSuperseded refuses a KindStore or KindGetReport whose term is promised to another process, or is lower than a promised one.
const codeSuperseded transport.ErrorCode = 1

// The answers to KindPing. Only a producer is ever active.
const (
	codeActive transport.ErrorCode = 1 + iota
	codeNotActive
)

const (
	incarnationSize    = 8
	statusRequestSize  = 1 + 1 + 2*8
	maxStatusSize      = 8 + maxStateSize
	maxSurveyReplySize = 1 + maxStateSize

	maxReportedCount     = 2 * HistoryLength
	maxFingerprintCount  = 2 * (maxReportedCount + maxReservationCount)
	maxReportRequestSize = 1 + maxRecordSize + 3*8 + 4 + 8*maxFingerprintCount
	maxReportSize        = maxStateSize + 8 + 4 + maxReportedCount*(4+2+header.MaxSize) + 4 + maxReservationCount*reservationSize
)

func encodeRecord(record Record) []byte { return record.appendTo([]byte{formatVersion}) }

func decodeRecord(payload []byte) (Record, error) {
	reader := newMessageReader(payload)
	record := readRecord(reader)
	return record, reader.Finish()
}

type statusRequest struct {
	mustBeCurrent bool
	// known has the term and the revision of the caller's allocation.
	known Record
}

func (r statusRequest) encode() []byte {
	return appendUint64s(wire.AppendBool([]byte{formatVersion}, r.mustBeCurrent), r.known.Term, r.known.Revision)
}

func decodeStatusRequest(payload []byte) (statusRequest, error) {
	reader := newMessageReader(payload)
	request := statusRequest{reader.ReadBool(), Record{Term: reader.ReadUint64(), Revision: reader.ReadUint64()}}
	return request, reader.Finish()
}

type status struct {
	// highestHeight is that of the server's highest header, or its head. It is not authenticated.
	highestHeight uint64
	state         State
}

func (s status) encode() []byte { return s.state.appendTo(appendUint64s(nil, s.highestHeight)) }

func decodeStatus(reply []byte) (status, error) {
	reader := wire.NewReader(reply)
	decoded := status{reader.ReadUint64(), readState(reader)}
	return decoded, reader.Finish()
}

type surveyReply struct {
	// incumbent is the active producer that the server reaches, or zero.
	incumbent roster.NodeID
	state     State
}

func (r surveyReply) encode() []byte {
	if r.incumbent.Role != roster.RoleProducer {
		return r.state.appendTo([]byte{0})
	}
	return r.state.appendTo([]byte{byte(1 + r.incumbent.Index)})
}

func decodeSurveyReply(content []byte) (reply surveyReply, err error) {
	reader := wire.NewReader(content)
	if value := int(reader.ReadUint8()); value > 0 {
		reply.incumbent = roster.NodeID{Role: roster.RoleProducer, Index: value - 1}
	}
	reply.state = readState(reader)
	return reply, reader.Finish()
}

// fingerprint is the start of a header's hash or of a reservation's signature.
type fingerprint uint64

func getFingerprint(data []byte) fingerprint { return fingerprint(binary.BigEndian.Uint64(data)) }

func getHashFingerprint(hash header.Hash) fingerprint { return getFingerprint(hash[:]) }

type reportRequest struct {
	claim       Record
	known       Record // as in a statusRequest
	firstHeight uint64
	// fingerprints name the headers and reservations that the caller has.
	fingerprints []fingerprint
}

func (r reportRequest) encode() []byte {
	payload := appendUint64s(encodeRecord(r.claim), r.known.Term, r.known.Revision, r.firstHeight)
	return wire.AppendList(payload, r.fingerprints, func(value fingerprint, dst []byte) []byte { return appendUint64s(dst, uint64(value)) })
}

func decodeReportRequest(payload []byte) (reportRequest, error) {
	reader := newMessageReader(payload)
	request := reportRequest{
		claim: readRecord(reader), known: Record{Term: reader.ReadUint64(), Revision: reader.ReadUint64()}, firstHeight: reader.ReadUint64(),
		fingerprints: wire.ReadList(reader, 8, func(reader *wire.Reader) fingerprint { return fingerprint(reader.ReadUint64()) }),
	}
	return request, reader.Finish()
}

// ReportedHeader is a header that a server has.
type ReportedHeader struct {
	Header header.Header
	// Age is the time since the block's certificate or late receipt, or 0 without a certificate.
	Age time.Duration
	// MayHaveVotes means that the server has verified the block. In an Outcome it is false only
	// if more than a third of the storage nodes prove that they never have, so that no certificate exists.
	MayHaveVotes bool
}

// reportEntry has only a fingerprint in place of a header that the caller has.
type reportEntry struct {
	ReportedHeader
	fingerprint fingerprint
}

type report struct {
	state State
	// firstTerm is the first whose claim the server has granted since it last started or lost a record, or 0.
	// It has forgotten no block of that or a later term.
	firstTerm    uint64
	entries      []reportEntry
	reservations []Reservation
}

func (r report) encode() []byte {
	reply := wire.AppendList(appendUint64s(r.state.appendTo(nil), r.firstTerm), r.entries, func(entry reportEntry, dst []byte) []byte {
		hasHeader := entry.Header.Height > 0
		dst = binary.BigEndian.AppendUint32(dst, uint32(min(max(entry.Age/time.Second, 0), math.MaxUint32)))
		if dst = wire.AppendBool(wire.AppendBool(dst, entry.MayHaveVotes), hasHeader); hasHeader {
			return entry.Header.Append(dst)
		}
		return appendUint64s(dst, uint64(entry.fingerprint))
	})
	return wire.AppendList(reply, r.reservations, Reservation.appendTo)
}

func decodeReport(reply []byte) (report, error) {
	reader := wire.NewReader(reply)
	decoded := report{state: readState(reader), firstTerm: reader.ReadUint64()}
	decoded.entries = wire.ReadList(reader, 4+2+8, func(reader *wire.Reader) (entry reportEntry) {
		if entry.Age, entry.MayHaveVotes = time.Duration(reader.ReadUint32())*time.Second, reader.ReadBool(); reader.ReadBool() {
			entry.Header = header.Read(reader)
			entry.fingerprint = getHashFingerprint(entry.Header.Hash())
		} else {
			entry.fingerprint = fingerprint(reader.ReadUint64())
		}
		return entry
	})
	decoded.reservations = wire.ReadList(reader, reservationSize, readReservation)
	return decoded, reader.Finish()
}

func decodeIncarnation(reply []byte) (uint64, error) {
	reader := wire.NewReader(reply)
	return reader.ReadUint64(), reader.Finish()
}
