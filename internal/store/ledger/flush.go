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
