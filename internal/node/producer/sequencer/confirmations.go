package sequencer

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
)

// confirmationTable lets the concurrent submissions of a block share their requests to servers. The zero value is ready for concurrent use.
type confirmationTable struct {
	mutex  sync.Mutex
	blocks map[*blocklog.Block]*blockConfirmations
}

type blockConfirmations struct {
	prompt, late   sharedCheck
	referenceCount int // guarded by confirmationTable.mutex
}

func (t *confirmationTable) acquire(block *blocklog.Block) (_ *blockConfirmations, release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.blocks == nil {
		t.blocks = map[*blocklog.Block]*blockConfirmations{}
	}
	if t.blocks[block] == nil {
		t.blocks[block] = &blockConfirmations{prompt: sharedCheck{lock: make(chan struct{}, 1)}, late: sharedCheck{lock: make(chan struct{}, 1)}}
	}
	shared := t.blocks[block]
	shared.referenceCount++
	return shared, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if shared.referenceCount--; shared.referenceCount == 0 {
			delete(t.blocks, block)
		}
	}
}

// sharedCheck runs one check at a time, each under the context of its own caller.
type sharedCheck struct {
	lock chan struct{} // holds an element during a check
	// startTime is that of the latest successful check, or zero.
	startTime time.Time
}

// run calls check, unless one that started at or after minStartTime has succeeded.
func (c *sharedCheck) run(ctx context.Context, minStartTime time.Time, check func(context.Context) error) error {
	select {
	case c.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-c.lock }()
	if !c.startTime.IsZero() && !c.startTime.Before(minStartTime) {
		return nil
	}
	startTime := time.Now()
	err := check(ctx)
	if err == nil {
		c.startTime = startTime
	}
	return err
}
