package altda

import (
	"encoding/hex"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// ContractRoster holds the inputs of Verify that come from the network file, in the form that
// contracts/deploy.js reads. Strings are hexadecimal, and keys have the encoding of EIP-2537.
type ContractRoster struct {
	NetworkID string `json:"network_id"`
	// ContractEpoch is the root epoch.
	ContractEpoch
	// Links holds the later epochs.
	Links []ContractEpoch `json:"links"`
}

// ContractEpoch holds the keys of one epoch.
type ContractEpoch struct {
	Epoch              uint32 `json:"epoch"`
	RosterHash         string `json:"roster_hash"`
	AdministratorsHash string `json:"administrators_hash"`
	// Summary is that of the link to the epoch, and empty for the root epoch.
	Summary           string   `json:"summary,omitempty"`
	Threshold         int      `json:"threshold"`
	AdministratorKeys []string `json:"administrator_keys"`
	StorageKeys       []string `json:"storage_keys"`
	RelayKeys         []string `json:"relay_keys"`
}

// NewContractRoster returns the ContractRoster of chain.
func NewContractRoster(chain *epoch.Chain) (ContractRoster, error) {
	root := chain.Root()
	if err := root.RequireRelayKeys(); err != nil {
		return ContractRoster{}, err
	}
	exported := ContractRoster{hex.EncodeToString(root.ID[:]), newContractEpoch(root, nil), []ContractEpoch{}}
	for index, link := range chain.ListLinks(root.Epoch) {
		exported.Links = append(exported.Links, newContractEpoch(chain.Networks()[index+1], link.Summary()))
	}
	return exported, nil
}

func newContractEpoch(network *roster.Network, summary []byte) ContractEpoch {
	rosterHash, administratorsHash := network.ComputeRosterHash(), network.Administrators.ComputeHash()
	exported := ContractEpoch{
		Epoch: network.Epoch, RosterHash: hex.EncodeToString(rosterHash[:]), AdministratorsHash: hex.EncodeToString(administratorsHash[:]),
		Summary: hex.EncodeToString(summary), Threshold: network.Administrators.Threshold, AdministratorKeys: []string{},
		StorageKeys: encodeMemberKeys(network.Storage), RelayKeys: encodeMemberKeys(network.Relays),
	}
	for _, key := range network.Administrators.Keys {
		exported.AdministratorKeys = append(exported.AdministratorKeys, hex.EncodeToString(key.EncodeEIP2537()))
	}
	return exported
}

func encodeMemberKeys(members []roster.Member) (keys []string) {
	for _, member := range members {
		keys = append(keys, hex.EncodeToString(member.BLSKey.EncodeEIP2537()))
	}
	return keys
}
