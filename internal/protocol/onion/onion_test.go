package onion

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"testing"
	"testing/cryptotest"

	"github.com/baltra/dasnet/internal/base/wire/wiretest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

var testRequest = Request{
	Path: Path{Entry: 0, Middle: 1, Exit: 2}, Validity: Validity{IssueHeight: 4, Incarnation: 5},
	Subscription: NewSubscription(7, HeightRange{First: 8, Last: 39}, func(_ Class, height uint64) Seed {
		return Seed{byte(height)}
	}),
}

type fixture struct {
	network     *roster.Network
	privateKeys []*ecdh.PrivateKey
	layer       MiddleLayer
	keys        Keys
}

// newFixture seals testRequest. The private scalar of relay i is 32 bytes of value i+1.
func newFixture(t testing.TB) fixture {
	f := fixture{network: &roster.Network{ID: [32]byte{0xda}}}
	for relayIndex := range byte(3) {
		key := requireValue(ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{relayIndex + 1}, 32)))
		f.privateKeys, f.network.Relays = append(f.privateKeys, key), append(f.network.Relays, roster.Member{OnionKey: key.PublicKey()})
	}
	f.layer, f.keys = testRequest.Seal(f.network, Encapsulate(f.network, 1), Encapsulate(f.network, 2))
	return f
}

func (f fixture) openMiddle(layer MiddleLayer) (Forward, MiddleKey, error) {
	return layer.Open(f.network, f.privateKeys[1], 0, testRequest.Heights)
}

func TestEachRelayOpensOnlyItsLayerInItsContext(t *testing.T) {
	f := newFixture(t)
	forward, middleKey, err := f.openMiddle(f.layer)
	if err != nil || forward.ExitIndex != 2 || forward.Validity != testRequest.Validity || middleKey != f.keys.Middle {
		t.Fatalf("middle opened %+v, %v", forward, err)
	}
	if subscription, exitKey, err := forward.Layer.Open(f.network, f.privateKeys[2], 1, testRequest.Heights); err != nil || subscription != testRequest.Subscription || exitKey != f.keys.Exit {
		t.Fatalf("exit opened %+v, %v", subscription, err)
	}
	_, _, keyError := forward.Layer.Open(f.network, f.privateKeys[1], 1, testRequest.Heights)
	_, _, hopError := forward.Layer.Open(f.network, f.privateKeys[2], 0, testRequest.Heights)
	_, _, heightsError := f.layer.Open(f.network, f.privateKeys[1], 0, HeightRange{First: 9, Last: 39})
	if keyError == nil || hopError == nil || heightsError == nil {
		t.Errorf("errors for another key, previous hop and heights: %v; %v; %v", keyError, hopError, heightsError)
	}
	for index := range f.layer {
		altered := f.layer
		altered[index] ^= 1
		if _, _, err := f.openMiddle(altered); err == nil {
			t.Errorf("layer with byte %d altered was opened", index)
		}
	}
}

func TestVectors(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	f, hash := newFixture(t), header.Hash{0xbb}
	exitReply := f.keys.Exit.SealReply(nil, &hash, []byte("sample"))
	wiretest.CheckVectors(t, map[string]any{
		"inputs": "network ID da00..00; the private scalar of relay i is 32 bytes of value i+1; path 0, 1, 2; class 7; " +
			"each seed is its group's first height (1 byte) and zeros; incarnation 5; " +
			"heights 8 to 39; issue height 4; header hash bb00..00; sample \"sample\" with counter 3; upload of \"cell\", no cell and \"cell\"",
		"middle_layer": hex.EncodeToString(f.layer[:]),
		"middle_key":   hex.EncodeToString(f.keys.Middle[:]), "exit_key": hex.EncodeToString(f.keys.Exit[:]),
		"exit_reply": hex.EncodeToString(exitReply), "middle_reply": hex.EncodeToString(f.keys.Middle.WrapReply(nil, 3, exitReply)),
		"upload":                     hex.EncodeToString(f.sealUpload().Append(nil)),
		"cells_of_8MiB_at_height_13": testRequest.DeriveCells(13, hash, square.Commitment{BlockLength: 8 << 20}.Geometry()),
	})
}
