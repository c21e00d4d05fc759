package altda

import (
	"crypto/sha256"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// ComputeValidityHash returns the hexadecimal hash of everything in network that decides whether a commitment is valid.
func ComputeValidityHash(network *roster.Network) (string, error) {
	contract, err := NewContractRoster(network)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte("dasnet/validity/v1"+contract.RosterHash+network.LegacyCommitments))), nil
}
