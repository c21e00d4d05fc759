package lightlink

import (
	"fmt"
	"slices"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/crypto/noisecipher"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	protocolVersion = 6
	protocolLabel   = "dasnet light link"

	cipherAESGCM     = 1
	cipherChaChaPoly = 2

	// noiseMessageSize is the size of both handshake messages: an ephemeral key and a tag.
	noiseMessageSize = 32 + noisecipher.TagSize
	maxAnswerSize    = 1 + max(noiseMessageSize, roster.DigestSize)
	// helloParameter carries the first message in the upgrade request, which saves a round trip.
	helloParameter = "hello"
	// standbyParameter is present if the light node already has a connection, so that this one can wait.
	standbyParameter = "standby"
	// linksParameter replaces the hello in a request for the links that follow an epoch.
	linksParameter = "links_after"
	// offerParameter replaces the hello if the light node sends a link.
	offerParameter = "offer_link"
)

// The first byte of the relay's answer is a status.
const (
	statusAccepted        = 0 // The second Noise message follows.
	statusNetworkMismatch = 1 // The relay's roster.Digest follows.
	statusInvalidHello    = 2
	statusVersionMismatch = 3 // The relay's version byte follows. Every later version must keep this answer.
	statusBusy            = 4 // The retry delay in seconds (1 byte) follows.
	statusNoEpoch         = 5 // The latest epoch that the relay knows (4 bytes) follows.
)

// preamble is the cleartext start of a hello. The Noise prologue authenticates it.
type preamble struct {
	cipherID byte
	digest   roster.Digest
}

func (p preamble) encode() []byte { return p.digest.Append([]byte{protocolVersion, p.cipherID}) }

// newNoiseConfig returns the part of the configuration that both ends share.
func (p preamble) newNoiseConfig(networkID [32]byte) (noise.Config, error) {
	config := noise.Config{
		Pattern:  noise.HandshakeNK,
		Prologue: slices.Concat([]byte(protocolLabel), p.encode(), networkID[:]),
	}
	switch p.cipherID {
	case cipherAESGCM:
		config.CipherSuite = noisecipher.CompactAESGCM
	case cipherChaChaPoly:
		config.CipherSuite = noisecipher.ChaChaPoly
	default:
		return config, fmt.Errorf("unknown cipher %d", p.cipherID)
	}
	return config, nil
}
