// Package witness stores facts on quorums of servers. A header counts as witnessed once 2f+1 storage nodes have voted
// for it or stored it, or once two thirds of each role have held it at one moment. Every later start quorum then
// reports it. docs/durability.md has the argument, and docs/formats/terms.md the messages.
package witness

import (
	"encoding/binary"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// Kind is a Request. Its reply is a Reply.
	Kind transport.Kind = 36
	// KindWitnessed is a message from the producer to a relay: the hash of a header that a witness quorum has.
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
	// MaxRequestSize is the largest length of an encoded Request, in bytes.
	MaxRequestSize = 1 + header.MaxSize + 4 + header.MaxCertificateSize
	// ReplySize is the length of an encoded Reply, in bytes.
	ReplySize = 8 + 1 + 1
)

// Request asks a server to store a header. One from the producer also restarts the retention of a certified block.
type Request struct {
	Header header.Header
	// Certificate, if not empty, is stored too. Only the producer may send it.
	Certificate header.Certificate
}

// Encode returns the payload of Kind.
func (r Request) Encode() []byte {
	return wire.AppendVariable(r.Header.Append([]byte{messageVersion}), r.Certificate)
}

// DecodeRequest is the inverse of Request.Encode. It verifies no signature.
func DecodeRequest(payload []byte) (Request, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(messageVersion)
	request := Request{Header: header.Read(reader)}
	if certificate := reader.ReadVariable(header.MaxCertificateSize); len(certificate) > 0 {
		request.Certificate = certificate
	}
	return request, reader.Finish()
}

// Reply states that a server holds a header.
type Reply struct {
	// Incarnation changes when the server restarts or its ledger loses records.
	Incarnation uint64
	// IsDurable is false if the header is only in memory, because the disk is full or slow.
	IsDurable bool
	// HasShards reports whether the server can serve shards of the block. It is set only for a Request with a certificate.
	HasShards bool
}

// Encode returns the reply to Kind.
func (r Reply) Encode() []byte {
	return wire.AppendBool(wire.AppendBool(binary.BigEndian.AppendUint64(nil, r.Incarnation), r.IsDurable), r.HasShards)
}

func decodeReply(payload []byte) (Reply, error) {
	reader := wire.NewReader(payload)
	reply := Reply{Incarnation: reader.ReadUint64(), IsDurable: reader.ReadBool(), HasShards: reader.ReadBool()}
	return reply, reader.Finish()
}
