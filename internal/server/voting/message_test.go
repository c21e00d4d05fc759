package voting

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

var testVote = VoteMessage{header.Header{Commitment: square.Commitment{BlockLength: 1}}, header.Vote{1}}

func TestVoteMessageRoundTripsWithinSizeLimit(t *testing.T) {
	payload := testVote.Encode()
	decoded, err := DecodeVote(payload)
	if err != nil || decoded != testVote || len(payload) != voteMessageSize {
		t.Errorf("payload of %d bytes decoded as %+v with error %v", len(payload), decoded, err)
	}
}

func FuzzVoteEncodingIsCanonical(f *testing.F) {
	f.Add(testVote.Encode())
	f.Add(testVote.Encode()[:voteMessageSize/2])
	f.Add(RelayVoteMessage{header.Hash{1}, header.Vote{2}}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		relayVote, err := decodeRelayVote(payload)
		if err == nil && !bytes.Equal(relayVote.Encode(), payload) {
			t.Errorf("payload %x encodes again as relay vote %x", payload, relayVote.Encode())
		}
		decoded, err := DecodeVote(payload)
		if err == nil && !bytes.Equal(decoded.Encode(), payload) {
			t.Errorf("payload %x encodes again as %x", payload, decoded.Encode())
		}
	})
}
