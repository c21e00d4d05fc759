package lightproto

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire/wiretest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

func listTestMessages() []Message {
	now, heights := time.UnixMilli(1800000000000), onion.HeightRange{First: 8, Last: 39}
	signed := header.Header{Epoch: 1, Height: 9, Commitment: square.Commitment{BlockLength: 100}}
	beacon := Beacon{RelayIndex: 2, Time: now, Token: Token{3}, Head: 9, VerifiedMask: 5, Frauds: []FraudClaim{NewFraudClaim(8, header.Hash{4})}}
	return []Message{
		&Hello{Time: now, Oldest: 1, Head: 9, Frauds: []FraudClaim{{Height: 10}}},
		&Announcement{Header: signed, ShardRoots: square.ShardRoots{{1}}, Certificate: []byte{2}},
		&Certificate{HeaderHash: header.Hash{1}, Certificate: []byte{2}},
		&Fraud{Header: signed, Proof: []byte{1}},
		&Replies{HeaderHash: header.Hash{1}, ReplySize: 2, Entries: []byte{0, 7, 0xaa, 0xbb}},
		&CircuitStatus{CircuitID: 7, Established: true},
		&Hints{RelayIndices: []int{3, 1}, UnverifiedHeights: []uint64{7}},
		&Beacons{Beacons: []Beacon{beacon}, Renewals: []Renewal{{RelayIndex: 4, Token: Token{5}}}},
		&RecoveryCall{HeaderHash: header.Hash{1}},
		&Open{Route{CircuitID: 7, MiddleIndex: 3, Heights: heights}, onion.MiddleLayer{4}},
		&Move{Route{CircuitID: 7, MiddleIndex: 3, Heights: heights}, onion.MoveTicket{4}},
		&Close{CircuitID: 7},
		&GetHeaders{Heights: heights},
		&Audit{Time: now, Witnesses: []int{5, WitnessCount - 1: 6}},
		&Offer{Header: signed},
		&Upload{MiddleIndex: 7, Upload: onion.Upload{HeaderHash: header.Hash{1}, Layer: []byte{1}}},
	}
}

func TestMessagesRoundTripAndMatchVectors(t *testing.T) {
	previous := Token{}.ComputePrevious()
	vectors := map[string]string{"token before the zero token": hex.EncodeToString(previous[:])}
	for _, expected := range listTestMessages() {
		encoded := Append(nil, expected)
		vectors[fmt.Sprintf("%T", expected)] = hex.EncodeToString(encoded)
		var decoded Message
		if err := Decode(encoded, func(message Message) error { decoded = message; return nil }); err != nil || fmt.Sprint(decoded) != fmt.Sprint(expected) {
			t.Errorf("decoded %v, %v, expected %v", decoded, err, expected)
		}
		if Decode(encoded[:len(encoded)-1], func(Message) error { return nil }) == nil {
			t.Errorf("truncated %T was decoded", expected)
		}
	}
	wiretest.CheckVectors(t, vectors)
}

func FuzzDecode(f *testing.F) {
	for _, message := range listTestMessages() {
		f.Add(Append(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		if Decode(data, func(message Message) error { encoded = Append(encoded, message); return nil }) == nil && !bytes.Equal(encoded, data) {
			t.Errorf("%x encodes back to %x", data, encoded)
		}
	})
}

func TestBeaconSignatureCoversEveryField(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	signed := Beacon{Time: time.UnixMilli(1)}
	if signed.Sign(network, keys[roster.NodeID{Role: roster.RoleRelay}].Identity); VerifyBeacons(network, &signed) != nil {
		t.Fatal("signed beacon does not verify")
	}
	for index, alter := range []func(*Beacon){
		func(b *Beacon) { b.RelayIndex = 1 }, func(b *Beacon) { b.RelayIndex = 6 }, func(b *Beacon) { b.Time = time.UnixMilli(2) },
		func(b *Beacon) { b.Token[0] = 1 }, func(b *Beacon) { b.Head = 1 }, func(b *Beacon) { b.VerifiedMask = 1 },
		func(b *Beacon) { b.Frauds = []FraudClaim{{}} },
	} {
		altered := signed
		if alter(&altered); VerifyBeacons(network, &altered) == nil {
			t.Errorf("alteration %d verifies", index)
		}
	}
}

func TestBeaconRenewsOnlyForwardAlongItsChain(t *testing.T) {
	latest := Token{1}
	beacon := Beacon{Time: time.UnixMilli(0), Token: latest.ComputePrevious().ComputePrevious()}
	if beacon.Renew(Token{2}) || beacon.Renew(beacon.Token.ComputePrevious()) {
		t.Error("an unrelated or an earlier token renewed the beacon")
	}
	for range 2 { // Repeating a token changes nothing.
		if !beacon.Renew(latest) || beacon.Time != time.UnixMilli(0).Add(2*BeaconInterval) {
			t.Errorf("time after renewal = %v, expected two intervals later", beacon.Time)
		}
	}
}
