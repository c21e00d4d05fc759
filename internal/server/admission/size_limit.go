package admission

// exceedsSizeLimit reports whether c is a new block above max_block_size. Operators may lower that limit, so it
// excludes no decided header, and none that may be a lost block: light nodes may offer those without a certificate.
// Storage nodes keep such a block, but do not vote for it.
func (a *Controller) exceedsSizeLimit(c Candidate) bool {
	head := a.ledger.Head()
	mayBeLost := c.isOffer() || !c.FromProducer && (c.Record.Header.Height <= head || head == 0)
	return c.Record.Header.Commitment.BlockLength > a.network.MaxBlockSize && getDecision(c.Record.Flags()) == 0 && !mayBeLost
}
