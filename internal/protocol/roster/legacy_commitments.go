package roster

import (
	"errors"
	"io/fs"
)

// KeepLegacyCommitments prepares a new n to replace the network file at path. If that file may describe
// the same network, n takes its LegacyCommitments, since another value would change a rollup's history.
func (n *Network) KeepLegacyCommitments(path string) {
	switch replaced, err := LoadNetwork(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		n.LegacyCommitments = ""
	case replaced.ID == n.ID:
		n.LegacyCommitments = replaced.LegacyCommitments
	}
}
