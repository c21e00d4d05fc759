package altda

import (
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
	hash := network.ComputeRosterHash()
	var keys []string
	for _, member := range slices.Concat(network.Storage, network.Relays) {
		keys = append(keys, hex.EncodeToString(member.BLSKey.EncodeEIP2537()))
	}
	return ContractRoster{
		RosterHash: hex.EncodeToString(hash[:]), NetworkID: hex.EncodeToString(network.ID[:]), Epoch: network.Epoch,
		StorageKeys: keys[:len(network.Storage)], RelayKeys: keys[len(network.Storage):],
	}, nil
}
