package header_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

func TestHeaderVerifiesOnlyUnderKeyOfNamedProducer(t *testing.T) {
	network, keys := rostertest.NewNetworkWithProducers(t, 2, 6, 6)
	standbyKey := keys[roster.NodeID{Role: roster.RoleProducer, Index: 1}]
	signed := header.Sign(network, standbyKey, 1, square.Commitment{BlockLength: 1})
	if err := signed.Verify(network); err != nil || signed.ProducerIndex != 1 {
		t.Fatalf("producer index %d, error %v, expected index 1 and no error", signed.ProducerIndex, err)
	}
	signed.ProducerIndex = 0
	copy(signed.Signature[:], ed25519.Sign(standbyKey.Identity, signed.AppendBody([]byte("dasnet/header/v1"))))
	expectErrorText(t, signed.Verify(network), "invalid producer signature")

	version1 := header.Sign(network, standbyKey, 1, square.Commitment{BlockLength: 1, IsVersion1: true})
	expectErrorText(t, version1.Verify(network), "header of version 1")
}
