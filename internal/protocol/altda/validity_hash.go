package altda

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// ComputeValidityHash returns the hexadecimal hash of everything in network that decides whether a commitment is valid.
func ComputeValidityHash(network *roster.Network) (string, error) {
	if err := network.RequireRelayKeys(); err != nil {
		return "", err
	}
	rosterHash := network.ComputeRosterHash()
	return fmt.Sprintf("%x", sha256.Sum256([]byte("dasnet/validity/v1"+hex.EncodeToString(rosterHash[:])+network.LegacyCommitments))), nil
}
