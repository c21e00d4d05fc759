package onion

import "encoding/binary"

// MoveTicketSize covers a ReplayTag, a move number and an authentication tag.
const MoveTicketSize = len(ReplayTag{}) + counterSize + tagSize

// MoveTicket makes a middle send the replies of an existing circuit to another entry.
type MoveTicket [MoveTicketSize]byte

// SealMove returns the ticket that moves heights of the circuit whose request had tag to entryIndex.
// moveNumber must exceed those of the key's earlier tickets.
func (k *MiddleKey) SealMove(tag ReplayTag, moveNumber uint16, entryIndex int, heights HeightRange) (ticket MoveTicket) {
	prefix := binary.BigEndian.AppendUint16(append(ticket[:0], tag[:]...), moveNumber)
	newChaChaPoly((*[keySize]byte)(k)).Seal(prefix, encodeMoveNonce(moveNumber), nil, encodeMove(entryIndex, heights))
	return ticket
}

// OpenMove returns the move number of ticket, or 0 unless it was sealed with k for entryIndex and heights.
func (k *MiddleKey) OpenMove(ticket *MoveTicket, entryIndex int, heights HeightRange) (moveNumber uint16) {
	moveNumber = binary.BigEndian.Uint16(ticket[len(ReplayTag{}):])
	if _, err := newChaChaPoly((*[keySize]byte)(k)).Open(nil, encodeMoveNonce(moveNumber), ticket[MoveTicketSize-tagSize:], encodeMove(entryIndex, heights)); err != nil {
		return 0
	}
	return moveNumber
}

// ReplayTag returns the tag of the request that opened the ticket's circuit.
func (t *MoveTicket) ReplayTag() ReplayTag { return ReplayTag(t[:]) }

// encodeMoveNonce differs from every reply's nonce in its first byte.
func encodeMoveNonce(moveNumber uint16) []byte {
	nonce := encodeNonce(moveNumber)
	nonce[0] = 1
	return nonce
}

func encodeMove(entryIndex int, heights HeightRange) []byte {
	return heights.Append(binary.BigEndian.AppendUint16(make([]byte, 0, 2+HeightRangeSize), uint16(entryIndex)))
}
