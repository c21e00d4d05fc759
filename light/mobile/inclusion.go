package mobile

import (
	"context"
	"fmt"

	"github.com/baltra/dasnet/light"
)

// Inclusion states that a block is available, and that it has Data at Offset.
type Inclusion struct {
	Height     int64
	HeaderHash string
	Offset     int
	Data       []byte
}

// ReadRange is light.Node.ReadRange, whose download is not anonymous. headerHash may be empty. It fails unless
// the block is available and the bytes are verified within timeoutMillis; WaitForHeight then gives the verdict.
func (n *Node) ReadRange(gatewayURL string, height int64, headerHash string, offset, length int, timeoutMillis int64) (*Inclusion, error) {
	selected := light.Range{Height: uint64(max(height, 0)), Offset: offset, Length: length}
	if headerHash != "" {
		var err error
		if selected.HeaderHash, err = light.ParseHash(headerHash); err != nil {
			return nil, err
		}
	}
	return readInclusion(n.node.ReadRange, gatewayURL, selected, timeoutMillis)
}

// ReadCommitment is ReadRange for an Alt-DA commitment, which it also verifies.
func (n *Node) ReadCommitment(gatewayURL string, commitment []byte, timeoutMillis int64) (*Inclusion, error) {
	return readInclusion(n.node.ReadCommitment, gatewayURL, commitment, timeoutMillis)
}

func readInclusion[Key any](
	read func(context.Context, string, Key) (light.Inclusion, error), gatewayURL string, key Key, timeoutMillis int64,
) (*Inclusion, error) {
	ctx, cancel := context.WithTimeout(context.Background(), convertMillis(timeoutMillis))
	defer cancel()
	inclusion, err := read(ctx, gatewayURL, key)
	if err != nil && inclusion.Status == light.StatusUnknown && inclusion.Reason != "" {
		return nil, fmt.Errorf("%w (%s)", err, inclusion.Reason)
	} else if err != nil {
		return nil, err
	}
	return &Inclusion{int64(inclusion.Height), inclusion.HeaderHash.String(), inclusion.Offset, inclusion.Data}, nil
}
