// Package witness stores facts on quorums of servers. A header counts as witnessed once 2f+1 storage nodes have voted
// for it or stored it, or once two thirds of each role hold it so that none can catch up without it. Every later start quorum then
// reports it. docs/durability.md has the argument, and docs/formats/terms.md the messages.
package witness

import (
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// Kind is a Request. Its reply is a Reply.
	Kind transport.Kind = 36
	// KindWitnessed is a message from the producer to a relay or an aggregator: the hash of a header that a witness quorum has.
	KindWitnessed transport.Kind = 61
)

// Error codes of Kind.
const (
	// CodePruned means that the server has pruned the header.
	CodePruned transport.ErrorCode = 1
	// CodeRateLimit means that the server renews no retention now. A later request may succeed.
	CodeRateLimit transport.ErrorCode = 2
)

const (
	messageVersion = 1
	// maxHeaderCount bounds the headers of one Request.
	maxHeaderCount = header.HeightWindow
	// MaxRequestSize is the largest length of an encoded Request, in bytes.
	MaxRequestSize = 1 + 4 + maxHeaderCount*header.MaxSize + 4 + header.MaxCertificateSize
	// MaxReplySize is the largest length of an encoded Reply, in bytes.
	MaxReplySize = 8 + 8 + 1 + 4 + maxHeaderCount
)

// Request asks a server to store headers. One from the producer also restarts the retention of a certified block.
type Request struct {
	Headers []header.Header
	// Certificate, if not empty, belongs to the only header, and is stored too. Only the producer may send it.
	Certificate header.Certificate
}

// Encode returns the payload of Kind.
func (r Request) Encode() []byte {
	return wire.AppendVariable(wire.AppendList([]byte{messageVersion}, r.Headers, header.Header.Append), r.Certificate)
}

// DecodeRequest is the inverse of Request.Encode. It verifies no signature.
func DecodeRequest(payload []byte) (Request, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(messageVersion)
	request, maxCount := Request{Headers: wire.ReadList(reader, header.MinSize, header.Read)}, maxHeaderCount
	if certificate := reader.ReadVariable(header.MaxCertificateSize); len(certificate) > 0 {
		request.Certificate, maxCount = certificate, 1
	}
	if count := len(request.Headers); reader.Err() == nil && (count == 0 || count > maxCount) {
		reader.Fail(fmt.Errorf("header count %d out of range [1, %d]", count, maxCount))
	}
	return request, reader.Finish()
}

// Result is what a server has done with one header.
type Result uint8

// The values of Result.
const (
	ResultRefused Result = iota
	// ResultInMemory means that the server's disk is full or slow.
	ResultInMemory
	ResultDurable
)

// Version stays the same while a server neither forgets a header nor lets another one catch up without it.
type Version struct {
	// Incarnation changes when the server restarts or its ledger loses records.
	Incarnation uint64
	// CatchUpCount rises before the server supplies its headers to one that is catching up. It is read after the headers are stored.
	CatchUpCount uint64
}

// Reply states which headers a server holds. A server that refuses all of them answers with an error.
type Reply struct {
	Version
	// HasShards reports whether the server can serve shards of the block. It is set only for a Request with a certificate.
	HasShards bool
	// Results has an element for each header.
	Results []Result
}

// Encode returns the reply to Kind.
func (r Reply) Encode() []byte {
	payload := wire.AppendBool(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.Incarnation), r.CatchUpCount), r.HasShards)
	return wire.AppendList(payload, r.Results, func(result Result, dst []byte) []byte { return append(dst, byte(result)) })
}

func decodeReply(payload []byte, headerCount int) (Reply, error) {
	reader := wire.NewReader(payload)
	reply := Reply{Version: Version{reader.ReadUint64(), reader.ReadUint64()}, HasShards: reader.ReadBool()}
	reply.Results = wire.ReadList(reader, 1, func(reader *wire.Reader) Result { return Result(reader.ReadUint8()) })
	if len(reply.Results) != headerCount {
		reader.Fail(fmt.Errorf("%d results for %d headers", len(reply.Results), headerCount))
	}
	return reply, reader.Finish()
}
