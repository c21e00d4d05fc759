package producer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// prepareReplyFunc runs once a block has its storage certificate. If it fails, the receipt
// counts as not sent, so a retry joins the block.
type prepareReplyFunc func(ctx context.Context, certified header.Header) error

// handlePut answers with the block's Alt-DA commitment, which needs its joint certificate.
func (p *producer) handlePut(writer http.ResponseWriter, request *http.Request) (blockID, error) {
	var commitment []byte
	request = request.WithContext(request.Context()) // The server needs the original Body.
	request.Body = io.NopCloser(altda.RefuseOversizedFrame(request.Body))
	id, err := p.submitRequest(writer, request, func(ctx context.Context, certified header.Header) error {
		joint, err := p.fetcher.WaitForJointCertificate(ctx, certified.Hash())
		if err != nil {
			network := p.runtime.Network
			err = fmt.Errorf("%w: height %d needs the votes of %d of %d relays, and submitting the same bytes again joins it",
				errRelayTimeout, certified.Height, network.RelayQuorum(), len(network.Relays))
			if cause := network.CheckRelayQuorum(p.runtime.Mesh.IsConnected); cause != nil {
				err = fmt.Errorf("%w (too few are connected: %w)", err, cause)
			}
			return err
		}
		commitment = altda.Encode(certified, joint)
		return nil
	})
	if errors.Is(err, altda.ErrFrameTooLong) {
		return id, fmt.Errorf("%w: %w", errTooLarge, altda.ErrFrameTooLong)
	}
	if err == nil {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(commitment)
	}
	return id, err
}
