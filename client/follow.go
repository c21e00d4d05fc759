package client

import (
	"context"
	"iter"
)

// Follow yields exactly one result for each height from firstHeight on, in
// order, and waits for new blocks. It waits through network outages.
//
// If a height is past retention, or still has no certificate 30 s after a
// greater height was seen with one, its result is an error with a
// CertifiedHeader in which only Header.Height is set. The loop may stop there,
// or continue and look that height up later. When ctx ends, the last result is
// ctx's error.
func (r *Reader) Follow(ctx context.Context, firstHeight uint64) iter.Seq2[CertifiedHeader, error] {
	return func(yield func(CertifiedHeader, error) bool) {
		for entry, err := range r.fetcher.Follow(ctx, firstHeight) {
			if !yield(CertifiedHeader(entry), err) {
				return
			}
		}
	}
}
