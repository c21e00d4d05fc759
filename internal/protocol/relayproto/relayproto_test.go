package relayproto

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire/wiretest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

func encodeReplies(replies *Replies) []byte { return slices.Concat(replies.Encode()...) }

func newReencoder[T any](decode func([]byte) (T, error), encode func(T) []byte) func([]byte) []byte {
	return func(data []byte) []byte {
		frame, err := decode(data)
		if err != nil {
			return nil
		}
		return encode(frame)
	}
}

var testFrames = map[string]struct {
	encoded []byte
	// reencode returns nil if its input does not decode.
	reencode func([]byte) []byte
}{
	"requests": {
		EncodeRequests([]Request{{CircuitID: 7, Heights: onion.HeightRange{First: 8, Last: 39}, Layer: make([]byte, onion.ExitLayerSize)}}),
		newReencoder(func(data []byte) ([]Request, error) { return DecodeRequests(data, onion.ExitLayerSize) }, EncodeRequests),
	},
	"statuses":     {EncodeStatuses([]Status{{7, lightproto.CircuitEstablished}, {8, lightproto.CircuitLost}}), newReencoder(DecodeStatuses, EncodeStatuses)},
	"heartbeat":    {EncodeHeartbeat(Heartbeat{5, true, 1, 60, 40, 7000, 9000, []byte{6}, []byte{8}}), newReencoder(DecodeHeartbeat, EncodeHeartbeat)},
	"preparations": {EncodePreparations([]onion.Preparation{{4}}), newReencoder(DecodePreparations, EncodePreparations)},
	"closes":       {EncodeCloses([]uint64{7, 9}), newReencoder(DecodeCloses, EncodeCloses)},
	"keys":         {EncodeKeys([]onion.EncapsulatedKey{{4}}), newReencoder(DecodeKeys, EncodeKeys)},
	"uploads":      {EncodeUploads([]onion.Upload{{Blocks: onion.CalledBlocks{{Height: 7}}, Layer: []byte{0xaa}}}), newReencoder(DecodeUploads, EncodeUploads)},
	"replies": {
		encodeReplies(&Replies{HeaderHash: header.Hash{1}, Height: 9, FirstBatchID: 2, LastBatchID: 3, ReplySize: 1, Entries: []byte{7: 7, 8: 0xaa}}),
		newReencoder(DecodeReplies, encodeReplies),
	},
}

func TestFramesRoundTripAndMatchVectors(t *testing.T) {
	vectors := map[string]string{}
	for name, frame := range testFrames {
		vectors[name] = hex.EncodeToString(frame.encoded)
		if !bytes.Equal(frame.reencode(frame.encoded), frame.encoded) || frame.reencode(frame.encoded[:len(frame.encoded)-1]) != nil {
			t.Errorf("%s: the frame does not round-trip, or decodes when truncated", name)
		}
	}
	wiretest.CheckVectors(t, vectors)
}

func FuzzDecode(f *testing.F) {
	for _, frame := range testFrames {
		f.Add(frame.encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for name, frame := range testFrames {
			if encoded := frame.reencode(data); encoded != nil && !bytes.Equal(encoded, data) {
				t.Errorf("%s: %x encodes back to %x", name, data, encoded)
			}
		}
	})
}
