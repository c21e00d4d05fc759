package ledger

// GetSequence returns a number that rises with every Merge that adds a fact. Pruning and disk failures do not change it.
func (l *Ledger) GetSequence() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.sequence
}
