package voting

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/transport"
)

// docs/formats/storage.md specifies these messages.
const (
	KindVote         transport.Kind = 48 // VoteMessage, from a storage node to an aggregator
	KindRelayVote    transport.Kind = 49 // RelayVoteMessage, from a relay to every relay
	KindGetRelayVote transport.Kind = 50 // a request between relays: dispersalproto.EncodeHash; the reply is a vote or empty

	KindGetRejectionVote transport.Kind = 56 // like KindGetRelayVote, from a relay to any server
)

const (
	messageVersion       = 3
	voteMessageSize      = 1 + header.MaxSize + header.VoteSize
	relayVoteMessageSize = 1 + len(header.Hash{}) + header.VoteSize
)

// VoteMessage is the content of KindVote. The voter is the link's peer.
type VoteMessage struct {
	// Header is included whole, because a vote can reach an aggregator before the header does.
	Header header.Header
	Vote   header.Vote
}

// Encode returns the message's payload.
func (m VoteMessage) Encode() []byte {
	payload := append(make([]byte, 0, voteMessageSize), messageVersion)
	return append(m.Header.Append(payload), m.Vote[:]...)
}

// DecodeVote is the inverse of VoteMessage.Encode. It verifies no signature.
func DecodeVote(payload []byte) (VoteMessage, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(messageVersion)
	message := VoteMessage{Header: header.Read(reader)}
	reader.ReadInto(message.Vote[:])
	if err := reader.Finish(); err != nil {
		return VoteMessage{}, fmt.Errorf("decode vote: %w", err)
	}
	return message, nil
}

// RelayVoteMessage is the content of KindRelayVote. The voter is the link's peer.
type RelayVoteMessage struct {
	Hash header.Hash
	Vote header.Vote
}

// Encode returns the message's payload.
func (m RelayVoteMessage) Encode() []byte {
	return slices.Concat([]byte{messageVersion}, m.Hash[:], m.Vote[:])
}

func decodeRelayVote(payload []byte) (RelayVoteMessage, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(messageVersion)
	message := RelayVoteMessage{Hash: reader.ReadHash()}
	reader.ReadInto(message.Vote[:])
	if err := reader.Finish(); err != nil {
		return RelayVoteMessage{}, fmt.Errorf("decode relay vote: %w", err)
	}
	return message, nil
}
