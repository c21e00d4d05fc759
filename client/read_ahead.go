package client

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	// readAheadCount heights are read at once. A read takes several round trips, so one at a time might never reach the head.
	readAheadCount               = 4
	minRetryDelay, maxRetryDelay = 200 * time.Millisecond, 5 * time.Second
)

// blobRead is the read of one height.
type blobRead struct {
	height uint64
	run    func() (BlobList, error)
}

// readAhead runs the reads that produce starts, concurrently, and yields their results in order. The last one is ctx's error.
func readAhead(ctx context.Context, produce func(ctx context.Context, start func(blobRead) bool)) iter.Seq2[BlobList, error] {
	type result struct {
		list BlobList
		err  error
	}
	return func(yield func(BlobList, error) bool) {
		var group sync.WaitGroup
		defer group.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan chan result, readAheadCount-1)
		group.Go(func() {
			defer close(results)
			produce(ctx, func(read blobRead) bool {
				pending := make(chan result, 1)
				select {
				case results <- pending:
				case <-ctx.Done():
					return false
				}
				group.Go(func() {
					list, err := read.run()
					list.Height = read.height
					pending <- result{list, err}
				})
				return true
			})
		})
		for pending := range results {
			if next := <-pending; ctx.Err() != nil {
				break
			} else if !yield(next.list, next.err) {
				return
			}
		}
		yield(BlobList{}, ctx.Err())
	}
}

// retryRead repeats read while it returns ErrUnavailable, until ctx ends.
func retryRead(ctx context.Context, read func() (BlobList, error)) (BlobList, error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if list, err := read(); !errors.Is(err, ErrUnavailable) || !timing.Sleep(ctx, delay) {
			return list, err
		}
	}
}
