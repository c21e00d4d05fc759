package dispersal

// exceedsSizeLimit reports whether c is a new block above max_block_size. Operators may lower that limit, so it
// excludes no decided header, and none that may be a lost block: light nodes offer those without a certificate.
func (a *admission) exceedsSizeLimit(c candidate) bool {
	head := a.ledger.Head()
	mayBeLost := c.record.Header.Height <= head || head == 0 && !c.fromProducer
	return c.record.Header.Commitment.BlockLength > a.network.MaxBlockSize && getDecision(c.record.Flags()) == 0 && !mayBeLost
}
