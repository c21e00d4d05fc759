package light

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/sampler/follower"
)

const rosterKey = "roster"

// bindRoster refuses a store whose verdicts rest on another epoch or other keys, because not all block records
// hold a certificate to verify again. A store without block records or a valid binding adopts network.
func bindRoster(store Store, network *Network) error {
	expected := wire.AppendChecksum(encodeIdentity(sha256.Sum256(network.ComputeDigest().Append(nil))))
	stored, err := store.Get(rosterKey)
	if err != nil || bytes.Equal(stored, expected) {
		return err
	}
	reader := wire.NewCheckedReader(stored)
	reader.ExpectVersion(identityVersion)
	reader.ReadHash()
	if reader.Finish() == nil {
		keys, err := store.List()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(keys, follower.IsBlockKey) {
			return fmt.Errorf("the store's verdicts rest on another epoch or other keys of network %q; "+
				"use the earlier network file, or delete the whole store and start again", network.Name)
		}
	}
	return store.Put(rosterKey, expected)
}
