package voting

import (
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/transport"
)

// KindVote goes from a storage node to an aggregator. docs/formats/storage.md specifies it.
const KindVote transport.Kind = 48

const (
	messageVersion  = 3
	voteMessageSize = 1 + header.Size + header.VoteSize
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
