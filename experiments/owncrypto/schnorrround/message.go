package schnorrround

import (
	"fmt"

	"github.com/baltra/dasnet/experiments/owncrypto/schnorr"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// Messages from storage nodes.
const (
	KindNonce              transport.Kind = 48 // to an aggregator
	KindChallenge          transport.Kind = 49 // from an aggregator to the signers that it selected
	KindShare              transport.Kind = 50 // the response to KindChallenge
	KindSchnorrCertificate transport.Kind = 51 // from an aggregator to every relay
)

// MaxMessageSize bounds the payload of each kind, in bytes.
const MaxMessageSize = 1 + len(header.Hash{}) + schnorr.NonceSize + roster.MaxStorageCount/8

const messageVersion = 2

// challenge holds the inputs from which a signer derives the schnorr.Session.
type challenge struct {
	hash      header.Hash
	aggregate *schnorr.Nonce
	signers   wire.Bitmap
}

func (c challenge) encode() []byte {
	return append(c.aggregate.Append(encodePrefix(c.hash)), c.signers...)
}

func (c challenge) newSession(network *Network) *schnorr.Session {
	return network.SchnorrKeys.NewSession(c.signers, c.aggregate, network.encodeMessage(c.hash))
}

// decodeChallenge requires a quorum of signers, whose bitmap aliases payload.
func decodeChallenge(network *Network, payload []byte) (challenge, error) {
	reader := newMessageReader(payload)
	decoded := challenge{reader.ReadHash(), schnorr.ReadNonce(reader), network.readSigners(reader)}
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
func EncodeSchnorrCertificate(hash header.Hash, certificate Certificate) []byte {
	return append(encodePrefix(hash), certificate...)
}

// DecodeSchnorrCertificate parses a KindSchnorrCertificate payload. The
// certificate is not verified, and aliases payload.
func DecodeSchnorrCertificate(payload []byte) (header.Hash, Certificate, error) {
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
