package ledger

import (
	"context"
	"errors"
)

var errNotDurable = errors.New("the ledger is closed or cannot write to its disk")

// Flush returns nil once every earlier update is durable. ctx does not interrupt a commit.
func (l *Ledger) Flush(ctx context.Context) error {
	isCommitted := make(chan bool, 1)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-l.stop:
	case l.flushes <- isCommitted:
		if <-isCommitted {
			return nil
		}
	}
	return errNotDurable
}

// serveFlushes answers first and every waiting Flush with one commit. With a commit
// for each, the queue would grow without bound while updates arrive faster than commits.
func (l *Ledger) serveFlushes(first chan<- bool) {
	waiters := []chan<- bool{first}
	for {
		select {
		case next := <-l.flushes:
			waiters = append(waiters, next)
		default:
			isCommitted := l.commitUpdates(l.getCutoff())
			for _, waiter := range waiters {
				waiter <- isCommitted
			}
			return
		}
	}
}
