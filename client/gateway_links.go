package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/epoch"
)

// GetNetwork is [Reader.GetNetwork].
func (g *GatewayReader) GetNetwork() *Network { return g.chain.Get().ExportRoot() }

// verifyHeader first downloads the links that lead to the epoch of certified.
func (g *GatewayReader) verifyHeader(ctx context.Context, certified CertifiedHeader) error {
	for {
		chain := g.chain.Get()
		network, err := chain.GetHeaderNetwork(certified.Header)
		if err == nil {
			return certified.verifyProvenInEpoch(network)
		}
		if !errors.Is(err, ErrUnknownEpoch) {
			return err
		}
		if err := g.downloadLink(ctx, chain.Latest().Epoch+1); err != nil {
			return fmt.Errorf("get the link to epoch %d: %w", chain.Latest().Epoch+1, err)
		}
	}
}

func (g *GatewayReader) downloadLink(ctx context.Context, epochNumber uint32) error {
	content, err := g.download(ctx, g.base.JoinPath("v1", "links", fmt.Sprint(epochNumber)))
	if errors.Is(err, ErrNotFound) { // Another gateway behind the same URL may have served the block, which does exist.
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	if err != nil {
		return err
	}
	link, err := epoch.DecodeLink(content)
	if err != nil {
		return err
	}
	if link.Epoch() != epochNumber {
		return fmt.Errorf("the gateway answered with the link to epoch %d", link.Epoch())
	}
	return g.chain.Extend(link)
}
