package chainsync

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// KindListKeys asks a transport.Port for the identity keys of its process. The request is the version byte.
	KindListKeys transport.Kind = 126

	maxListedKeyCount = 256
	probeTimeout      = 5 * time.Second
)

var errOtherKey = errors.New("the server at that address was started with another key")

// ServeKeys answers KindListKeys on port with identityKeys.
func ServeKeys(port *transport.Port, identityKeys []ed25519.PublicKey) {
	reply := slices.Concat(identityKeys...)
	port.HandleRequest(KindListKeys, 1, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		reader := wire.NewReader(payload)
		reader.ExpectVersion(formatVersion)
		return reply, reader.Finish()
	})
}

// ProbeKey returns nil if the server at address claims identityKey, which no epoch needs to list yet.
// The claim is not authenticated, so it detects only mistakes. A nil dial selects TCP.
func ProbeKey(ctx context.Context, dial transport.DialFunc, address string, identityKey ed25519.PublicKey) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	reply, err := transport.RequestPort(ctx, dial, address, KindListKeys, []byte{formatVersion}, maxListedKeyCount*ed25519.PublicKeySize)
	if err != nil {
		return err
	}
	for key := range slices.Chunk(ed25519.PublicKey(reply), ed25519.PublicKeySize) {
		if key.Equal(identityKey) {
			return nil
		}
	}
	return errOtherKey
}

// FetchFrom is Fetch for the server at address, which no epoch of chain needs to list.
func FetchFrom(ctx context.Context, dial transport.DialFunc, chain *epoch.Chain, address string) (*epoch.Chain, error) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	state, err := State{Chain: chain}.Pull(ctx, newPortRequestFunc(dial, address))
	return state.Chain, err
}
