package storagetest

import "github.com/baltra/dasnet/internal/protocol/header/headertest"

// OfferCertifiedHeader is OfferHeader with a joint certificate that no server has.
func (c *Cluster) OfferCertifiedHeader(block Block) {
	c.t.Helper()
	c.RequireNoError(c.lastRelay.OfferCertifiedHeader(block.Header, headertest.CertifyJoint(c.t, c.Network, c.Keys, block.Hash)))
}
