package voting

import (
	"fmt"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/wire"
)

// KindVote carries a vote between storage nodes. The voter is the link's peer.
const KindVote transport.Kind = 48

// MessageSize is the size in bytes of a KindVote payload.
const MessageSize = 1 + header.Size + header.VoteSize

const messageVersion = 1

// EncodeVote returns a KindVote payload. It includes the whole header, because
// a vote can reach an aggregator before the header does.
func EncodeVote(blockHeader header.Header, vote header.Vote) []byte {
	payload := append(make([]byte, 0, MessageSize), messageVersion)
	return append(blockHeader.Append(payload), vote[:]...)
}

// DecodeVote parses a KindVote payload. It verifies no signature.
func DecodeVote(payload []byte) (header.Header, header.Vote, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion(messageVersion)
	blockHeader := header.Read(reader)
	var vote header.Vote
	reader.ReadInto(vote[:])
	if err := reader.Finish(); err != nil {
		return header.Header{}, header.Vote{}, fmt.Errorf("decode vote: %w", err)
	}
	return blockHeader, vote, nil
}
