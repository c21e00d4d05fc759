package recovery

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

func fuzzCodec[Message any](f *testing.F, seed Message, encode func(Message) []byte, decode func([]byte) (Message, error)) {
	if _, err := decode(encode(seed)); err != nil {
		f.Fatal(err)
	}
	f.Add(encode(seed))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := decode(payload); err == nil && !bytes.Equal(encode(message), payload) {
			t.Errorf("payload %x encodes again as %x", payload, encode(message))
		}
	})
}

func FuzzDecodeCallRequest(f *testing.F) {
	seed := CallRequest{Header: header.Header{Height: 1, Commitment: square.Commitment{BlockLength: 1}}, Cursor: Cursor{1, 2}}
	fuzzCodec(f, seed, CallRequest.Encode, DecodeCallRequest)
}

func FuzzDecodeCallReply(f *testing.F) {
	fuzzCodec(f, CallReply{Status: CallOpen, Next: Cursor{1, 2}, Cells: []byte{3}}, CallReply.Encode, DecodeCallReply)
}

func FuzzDecodeReport(f *testing.F) {
	fuzzCodec(f, report{hash: header.Hash{1}, isRebuilt: true, cellCount: 2}, report.encode, decodeReport)
}
