package verdict

// HasAnyBlock reports whether the node holds a header.
func (t *Table) HasAnyBlock() bool { return len(t.blocks) > 0 }

// RemoveInvalidHeights follows a change of EndHeight. Only retired keys can have signed a header beyond it.
func (t *Table) RemoveInvalidHeights() {
	var certifiedHeight uint64
	for _, b := range t.List() {
		if !t.IsValidHeight(b.Height) {
			t.RemoveBlock(b)
		} else if b.IsAvailable() || b.IsAwaitingSamples() {
			certifiedHeight = b.Height
		}
	}
	if !t.IsValidHeight(t.head) {
		t.LowerHead(certifiedHeight)
	}
}
