package transport

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// ErrEpochEnded reports a server that knows a later epoch and no longer runs the dialer's. The error also
// wraps roster.ErrMismatch. The server's claim is not authenticated.
var ErrEpochEnded = errors.New("the server no longer runs this epoch")

// helloEpoch selects the recipient of a connection at a Port: rootEpoch, portEpoch or the number of a later epoch.
type helloEpoch int64

const (
	// rootEpoch stands for the epoch that no link leads to, whatever its number.
	rootEpoch helloEpoch = -1
	// portEpoch selects the handlers of the Port itself.
	portEpoch helloEpoch = 0
)

func getHelloEpoch(network *roster.Network) helloEpoch {
	if network.LinkHash == [32]byte{} {
		return rootEpoch
	}
	return helloEpoch(network.Epoch)
}

func encodeHello(epoch helloEpoch) []byte {
	if epoch == rootEpoch {
		return []byte{protocolVersion}
	}
	return binary.BigEndian.AppendUint32([]byte{protocolVersion}, uint32(epoch))
}

func decodeHello(hello []byte) (helloEpoch, error) {
	switch {
	case len(hello) == 1 && hello[0] == protocolVersion:
		return rootEpoch, nil
	case len(hello) == 1+4 && hello[0] == protocolVersion:
		return helloEpoch(binary.BigEndian.Uint32(hello[1:])), nil
	}
	return 0, fmt.Errorf("hello is %x, expected protocol version %d", hello, protocolVersion)
}

// explainRefusal returns the error for a listener that has no Node of c's epoch, and whose newest roster has the digest latest.
func (c credentials) explainRefusal(latest roster.Digest) error {
	if latest.GetEpoch() > c.network.Epoch {
		return fmt.Errorf("%w: %w", ErrEpochEnded, c.digest.Compare(latest, "the peer"))
	}
	return fmt.Errorf("the server does not run epoch %d, and its latest epoch is %d", c.network.Epoch, latest.GetEpoch())
}
