package voting

import (
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/schnorr"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// Messages from storage nodes. docs/formats/storage.md specifies them.
const (
	KindVote               transport.Kind = 48 // to an aggregator
	KindChallenge          transport.Kind = 49 // from an aggregator to the signers that it selected
	KindShare              transport.Kind = 50 // the response to KindChallenge
	KindSchnorrCertificate transport.Kind = 51 // from an aggregator to every relay
)

// MaxMessageSize bounds the payload of each kind, in bytes.
const MaxMessageSize = 1 + header.Size + header.VoteSize + schnorr.NonceSize

const messageVersion = 2

// VoteMessage is the content of KindVote. The voter is the link's peer.
type VoteMessage struct {
	// Header is included whole, because a vote can reach an aggregator before the header does.
	Header header.Header
	Vote   header.Vote
	// Nonce is nil in a resent vote.
	Nonce *schnorr.Nonce
}

// Encode returns a KindVote payload.
func (m VoteMessage) Encode() []byte {
	payload := append(make([]byte, 0, MaxMessageSize), messageVersion)
	payload = append(m.Header.Append(payload), m.Vote[:]...)
	if m.Nonce != nil {
		payload = m.Nonce.Append(payload)
	}
	return payload
}

// DecodeVote parses a KindVote payload. It verifies no signature.
func DecodeVote(payload []byte) (VoteMessage, error) {
	reader := newMessageReader(payload)
	message := VoteMessage{Header: header.Read(reader)}
	reader.ReadInto(message.Vote[:])
	if reader.Len() > 0 {
		message.Nonce = schnorr.ReadNonce(reader)
	}
	return message, finishMessage(reader, "vote")
}

// challenge holds the inputs from which a signer derives the schnorr.Session.
type challenge struct {
	hash      header.Hash
	aggregate *schnorr.Nonce
	signers   wire.Bitmap
}

func (c challenge) encode() []byte {
	return append(c.aggregate.Append(encodePrefix(c.hash)), c.signers...)
}

func (c challenge) newSession(network *roster.Network) *schnorr.Session {
	return header.NewSchnorrSession(network, c.hash, c.signers, c.aggregate)
}

// decodeChallenge requires a quorum of signers, whose bitmap aliases payload.
func decodeChallenge(network *roster.Network, payload []byte) (challenge, error) {
	reader := newMessageReader(payload)
	decoded := challenge{reader.ReadHash(), schnorr.ReadNonce(reader), header.ReadSigners(reader, network)}
	return decoded, finishMessage(reader, "challenge")
}

func encodeShare(hash header.Hash, share schnorr.Share) []byte {
	return share.Append(encodePrefix(hash))
}

func decodeShare(payload []byte) (header.Hash, schnorr.Share, error) {
	reader := newMessageReader(payload)
	hash, share := reader.ReadHash(), schnorr.ReadShare(reader)
	return hash, share, finishMessage(reader, "share")
}

// EncodeSchnorrCertificate returns a KindSchnorrCertificate payload.
func EncodeSchnorrCertificate(hash header.Hash, certificate header.Certificate) []byte {
	return append(encodePrefix(hash), certificate...)
}

// DecodeSchnorrCertificate parses a KindSchnorrCertificate payload. The
// certificate is not verified, and aliases payload.
func DecodeSchnorrCertificate(payload []byte) (header.Hash, header.Certificate, error) {
	reader := newMessageReader(payload)
	hash, certificate := reader.ReadHash(), reader.ReadRemaining()
	return hash, certificate, finishMessage(reader, "Schnorr certificate")
}

func encodePrefix(hash header.Hash) []byte { return append([]byte{messageVersion}, hash[:]...) }

func newMessageReader(payload []byte) *wire.Reader {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(messageVersion)
	return reader
}

func finishMessage(reader *wire.Reader, description string) error {
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode %s: %w", description, err)
	}
	return nil
}
