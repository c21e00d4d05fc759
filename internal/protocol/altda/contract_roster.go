package altda

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// ContractRoster holds the inputs of Verify that come from the network file, in the form that
// contracts/deploy.js reads. Strings are hexadecimal, and keys have the encoding of EIP-2537.
type ContractRoster struct {
	RosterHash  string   `json:"roster_hash"`
	NetworkID   string   `json:"network_id"`
	Epoch       uint32   `json:"epoch"`
	StorageKeys []string `json:"storage_keys"`
	RelayKeys   []string `json:"relay_keys"`
}

// NewContractRoster returns the ContractRoster of network.
func NewContractRoster(network *roster.Network) (ContractRoster, error) {
	if err := network.RequireRelayKeys(); err != nil {
		return ContractRoster{}, err
	}
	preimage := binary.BigEndian.AppendUint32(append([]byte("dasnet/roster/v1"), network.ID[:]...), network.Epoch)
	preimage = binary.BigEndian.AppendUint16(preimage, uint16(len(network.Storage)))
	hash := sha256.Sum256(binary.BigEndian.AppendUint16(preimage, uint16(len(network.Relays))))
	var keys []string
	for _, member := range slices.Concat(network.Storage, network.Relays) {
		key := member.BLSKey.EncodeEIP2537()
		hash = sha256.Sum256(slices.Concat(hash[:], key))
		keys = append(keys, hex.EncodeToString(key))
	}
	return ContractRoster{
		RosterHash: hex.EncodeToString(hash[:]), NetworkID: hex.EncodeToString(network.ID[:]), Epoch: network.Epoch,
		StorageKeys: keys[:len(network.Storage)], RelayKeys: keys[len(network.Storage):],
	}, nil
}
