package lightproto

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/base/wire/wiretest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

func listTestMessages() []Message {
	heights := onion.HeightRange{First: 8, Last: 39}
	signed := header.Header{Epoch: 1, Height: 9, Commitment: square.Commitment{BlockLength: 100}}
	return []Message{
		&Status{Head: 9, Oldest: 3, Pruned: 2, Delivered: 8, DownRelays: wire.Bitmap{5}},
		&Announcement{Header: signed, ShardRoots: square.ShardRoots{{1}}, Certificate: []byte{2}},
		&FraudNotice{Height: 9, HeaderHash: header.Hash{1}, ProofSize: 70_000},
		&Rejection{Header: signed, ProofSize: 70_000, Certificate: []byte{2}},
		&FraudPart{Data: []byte{1}},
		&GetFraudParts{HeaderHash: header.Hash{1}, FirstIndex: 1, PartCount: 3},
		&Replies{HeaderHash: header.Hash{1}, ReplySize: 2, Entries: []byte{0, 7, 0xaa, 0xbb}},
		&CircuitStatus{CircuitID: 7, State: CircuitOverloaded},
		&Hints{Incarnations: []onion.Incarnation{3, 0}, Weights: []uint8{FullWeight, 9}},
		&Refusal{RetryDelay: 30 * time.Second, Reason: RefusalFull, MayWait: true},
		&RecoveryCall{Blocks: onion.CalledBlocks{{HeaderHash: header.Hash{1}, Height: 2, CellSize: 708}}, DownRelays: wire.Bitmap{2}},
		&Open{Route{CircuitID: 7, MiddleIndex: 3, Heights: heights}, onion.MiddleLayer{4}},
		&Subscribe{Head: 9, IsCancelled: true},
		&Prepare{MiddleIndex: 3, Preparation: onion.Preparation{4}},
		&Close{CircuitID: 7},
		&GetHeaders{Heights: heights},
		&UnusedHeights{Heights: heights},
		&Poll{Head: 9},
		&GetRecord{HeaderHash: header.Hash{1}},
		&Offer{Header: signed, Certificate: []byte{2}},
		&CertificateAges{Ages: []CertificateAge{{Height: 9, Age: time.Second}}},
		&GetAges{},
		&NextEpoch{Summary: []byte{1, 2}},
		&GetMissingHeights{},
		&Monitor{EntryIndex: 3},
		&EntryDown{EntryIndex: 3, DownRelays: wire.Bitmap{8}},
		&MissingHeights{Ranges: []onion.HeightRange{{First: 3, Last: 900}}},
		&Upload{MiddleIndex: 7, Upload: onion.Upload{Blocks: onion.CalledBlocks{{HeaderHash: header.Hash{1}}}, Layer: []byte{1}}},
	}
}

func TestMessagesRoundTripAndMatchVectors(t *testing.T) {
	vectors := map[string]string{}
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
