//go:build js

package main

import (
	"bytes"
	"crypto/sha256"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/light"
)

const (
	// verifiedNetworkKey holds a version byte and the SHA-256 of the last network file that passed every check.
	verifiedNetworkKey     = "verified-network"
	verifiedNetworkVersion = 1
)

// parseNetwork verifies the proofs of possession once per network file, not at
// each page load, whose largest cost they would be (journal/browser.md).
func parseNetwork(store light.Store, content []byte) (*light.Network, error) {
	digest := sha256.Sum256(content)
	record := append([]byte{verifiedNetworkVersion}, digest[:]...)
	stored, err := store.Get(verifiedNetworkKey)
	if err != nil {
		return nil, err
	}
	if bytes.Equal(stored, record) {
		return roster.ParseVerifiedNetwork(content)
	}
	network, err := light.ParseNetwork(content)
	if err != nil {
		return nil, err
	}
	return network, store.Put(verifiedNetworkKey, record)
}
