package adversary

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

func TestMeshCensorsOnlyServerMessagesAboutAttackedBlock(t *testing.T) {
	mesh := &censoredMesh{}
	mesh.censorHeader(attackedHeader)
	otherHeader := attackedHeader
	otherHeader.Height, otherHeader.Signature[0] = 8, 9
	for _, named := range []header.Header{attackedHeader, otherHeader} {
		for kind, payload := range map[transport.Kind][]byte{
			dispersalproto.KindRecord:      dispersalproto.EncodeRecord(ledger.Record{Header: named}),
			dispersalproto.KindRows:        dispersalproto.EncodeRows(named, 0),
			dispersalproto.KindFraudNotice: dispersalproto.EncodeHash(named.Hash()),
			voting.KindVote:                voting.VoteMessage{Header: named}.Encode(),
			relayproto.KindMiddleReplies:   (&relayproto.Replies{HeaderHash: named.Hash()}).Encode()[0],
		} {
			expected := named == attackedHeader && kind != relayproto.KindMiddleReplies
			if mesh.isCensored(kind, payload) != expected {
				t.Errorf("kind %d at height %d: expected isCensored to be %t", kind, named.Height, expected)
			}
		}
	}
}

func FuzzDecodeNotice(f *testing.F) {
	f.Add(notice{3, []ledger.Record{{Header: attackedHeader}}, [][]byte{{1}}}.encode())
	f.Add(notice{}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeNotice(payload)
		if err == nil && (len(decoded.records) == 0 || !bytes.Equal(decoded.encode(), payload)) {
			t.Errorf("payload %x decodes to %+v, which is empty or encodes differently", payload, decoded)
		}
	})
}
