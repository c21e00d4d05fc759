package roster

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/crypto/bls"
)

// MaxAdministratorCount lets a uint16 hold a set of administrators.
const MaxAdministratorCount = 16

// Administrators are the offline keys that approve the successor of a network. The value is
// immutable. Its zero value has no keys, so it approves nothing.
type Administrators struct {
	Keys []*bls.PublicKey
	// Threshold is the number of Keys that must sign.
	Threshold int

	keySet *bls.KeySet
}

// NewAdministrators validates keys, including their proofs of possession, and threshold.
func NewAdministrators(keys []*bls.PublicKey, threshold int) (Administrators, error) {
	switch {
	case len(keys) < 1 || len(keys) > MaxAdministratorCount:
		return Administrators{}, fmt.Errorf("%d administrators, expected 1 to %d", len(keys), MaxAdministratorCount)
	case threshold < 1 || threshold > len(keys):
		return Administrators{}, fmt.Errorf("administrator_threshold %d out of range [1, %d]", threshold, len(keys))
	}
	administrators := Administrators{Keys: slices.Clone(keys), Threshold: threshold}
	for index, key := range keys {
		if first := administrators.FindKey(key); first != index {
			return Administrators{}, fmt.Errorf("administrator-%d has the same bls_key as administrator-%d", index, first)
		}
	}
	var err error
	administrators.keySet, err = bls.NewKeySet(keys)
	if invalid, ok := errors.AsType[*bls.PossessionError](err); ok {
		return Administrators{}, fmt.Errorf("administrator-%d: bls_proof: %w", invalid.Index, err)
	}
	return administrators, err
}

// FindKey returns the index of key, or -1.
func (a Administrators) FindKey(key *bls.PublicKey) int {
	return slices.IndexFunc(a.Keys, func(listed *bls.PublicKey) bool { return bytes.Equal(listed.Bytes(), key.Bytes()) })
}

// KeySet returns Keys for the verification of signatures, or nil if there are none.
func (a Administrators) KeySet() *bls.KeySet { return a.keySet }

// ComputeHash returns the administrators hash of docs/formats/epochs.md.
func (a Administrators) ComputeHash() [32]byte {
	preimage := append([]byte("dasnet/administrators/v1"), byte(a.Threshold), byte(len(a.Keys)))
	for _, key := range a.Keys {
		preimage = append(preimage, key.EncodeEIP2537()...)
	}
	return sha256.Sum256(preimage)
}

// WithAdministrators returns a copy of n that has administrators. It changes neither the Digest nor the roster hash.
func (n *Network) WithAdministrators(administrators Administrators) (*Network, error) {
	if err := n.RequireRelayKeys(); err != nil {
		return nil, err
	}
	for _, id := range n.ListNodes(RoleStorage, RoleRelay) {
		member, _ := n.GetMember(id)
		if index := administrators.FindKey(member.BLSKey); index >= 0 {
			return nil, fmt.Errorf("administrator-%d has the bls_key of %s, expected a key that no server holds", index, id)
		}
	}
	changed := *n
	changed.Administrators = administrators
	if n.sharedChecks != nil {
		return changed.WithSharedSignatureChecks(), nil
	}
	return &changed, nil
}
