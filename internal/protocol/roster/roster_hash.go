package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// ComputeRosterHash returns the roster hash of docs/formats/settlement.md, which covers all that a
// certificate's validity depends on. RequireRelayKeys must succeed.
func (n *Network) ComputeRosterHash() [32]byte {
	preimage := binary.BigEndian.AppendUint32(append([]byte("dasnet/roster/v1"), n.ID[:]...), n.Epoch)
	preimage = binary.BigEndian.AppendUint16(preimage, uint16(len(n.Storage)))
	hash := sha256.Sum256(binary.BigEndian.AppendUint16(preimage, uint16(len(n.Relays))))
	for _, member := range slices.Concat(n.Storage, n.Relays) {
		hash = sha256.Sum256(slices.Concat(hash[:], member.BLSKey.EncodeEIP2537()))
	}
	return hash
}
