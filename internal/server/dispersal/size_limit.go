package dispersal

// exceedsSizeLimit reports whether c is a new block above max_block_size. Operators may lower that limit, so it
// excludes no decided header, and none that may be a lost block: light nodes may offer those without a certificate.
// Storage nodes keep such a block, but do not vote for it.
func (a *admission) exceedsSizeLimit(c candidate) bool {
	head := a.ledger.Head()
	mayBeLost := c.isOffer() || !c.fromProducer && (c.record.Header.Height <= head || head == 0)
	return c.record.Header.Commitment.BlockLength > a.network.MaxBlockSize && getDecision(c.record.Flags()) == 0 && !mayBeLost
}
