package bls

// MarkVerified returns a copy of k whose proof of possession NewKeySet skips. k must be in a KeySet already.
func (k *PublicKey) MarkVerified() *PublicKey {
	verified := *k
	verified.isVerified = true
	return &verified
}
