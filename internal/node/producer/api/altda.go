package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// handlePut answers with the block's Alt-DA commitment, which needs its joint certificate.
func (s *server) handlePut(writer http.ResponseWriter, request *http.Request) (blocklog.ID, error) {
	var commitment []byte
	request = request.WithContext(request.Context()) // The server needs the original Body.
	request.Body = io.NopCloser(altda.RefuseOversizedFrame(request.Body))
	id, err := s.submitRequest(writer, request, func(ctx context.Context, certified header.Header) error {
		joint, err := s.fetcher.WaitForJointCertificate(ctx, certified.Hash())
		if err != nil {
			network := s.runtime.Network
			err = fmt.Errorf("%w: height %d needs the votes of %d of %d relays, and submitting the same bytes again joins it",
				errRelayTimeout, certified.Height, network.RelayQuorum(), len(network.Relays))
			if cause := network.CheckRelayQuorum(s.runtime.Mesh.IsConnected); cause != nil {
				err = fmt.Errorf("%w (too few are connected: %w)", err, cause)
			}
			return err
		}
		commitment = altda.Encode(certified, joint)
		return nil
	})
	if errors.Is(err, altda.ErrFrameTooLong) {
		return id, fmt.Errorf("%w: %w", blocklog.ErrTooLarge, altda.ErrFrameTooLong)
	}
	if err == nil {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(commitment)
	}
	return id, err
}
