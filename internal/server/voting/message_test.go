package voting

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/crypto/schnorr"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

var largestNetwork = &roster.Network{Storage: make([]roster.Member, roster.MaxStorageCount)}

// reencodeMessage returns nil if payload does not decode.
func reencodeMessage(kind transport.Kind, payload []byte) []byte {
	switch kind {
	case KindVote:
		if decoded, err := DecodeVote(payload); err == nil {
			return decoded.Encode()
		}
	case KindChallenge:
		if decoded, err := decodeChallenge(largestNetwork, payload); err == nil {
			return decoded.encode()
		}
	case KindShare:
		if hash, share, err := decodeShare(payload); err == nil {
			return encodeShare(hash, share)
		}
	default:
		if hash, certificate, err := DecodeSchnorrCertificate(payload); err == nil {
			return EncodeSchnorrCertificate(hash, certificate)
		}
	}
	return nil
}

func listLargestMessages() map[transport.Kind][]byte {
	_, nonce := schnorr.GenerateNonce()
	signers := bytes.Repeat([]byte{0xff}, roster.MaxStorageCount/8)
	return map[transport.Kind][]byte{
		KindVote:               VoteMessage{header.Header{Commitment: square.Commitment{BlockLength: 1}}, header.Vote{1}, nonce}.Encode(),
		KindChallenge:          challenge{header.Hash{1}, nonce, signers}.encode(),
		KindShare:              encodeShare(header.Hash{1}, schnorr.Share{}),
		KindSchnorrCertificate: EncodeSchnorrCertificate(header.Hash{1}, header.NewSchnorrCertificate(signers, make([]byte, schnorr.SignatureSize))),
	}
}

func TestLargestMessagesRoundTripWithinSizeLimit(t *testing.T) {
	for kind, payload := range listLargestMessages() {
		if len(payload) > MaxMessageSize || !bytes.Equal(reencodeMessage(kind, payload), payload) {
			t.Errorf("kind %d: payload %x exceeds %d bytes or does not round-trip", kind, payload, MaxMessageSize)
		}
	}
}

// A few points have two encodings, so only the second encoding of a message must be stable.
func FuzzDecodeMessage(f *testing.F) {
	for kind, payload := range listLargestMessages() {
		f.Add(uint8(kind), payload)
		f.Add(uint8(kind), payload[:len(payload)/2])
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		encoded := reencodeMessage(transport.Kind(kind), payload)
		if encoded != nil && (len(encoded) != len(payload) || !bytes.Equal(reencodeMessage(transport.Kind(kind), encoded), encoded)) {
			t.Errorf("kind %d: payload %x encodes again as %x", kind, payload, encoded)
		}
	})
}
