// Package taskgroup runs the goroutines of a component, so that closing it can wait for them.
package taskgroup

import (
	"context"
	"sync"
)

// Group is a set of goroutines with one context. It is safe for concurrent use.
type Group struct {
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex // orders tasks.Go before tasks.Wait
	tasks sync.WaitGroup
}

// New returns an empty Group.
func New() *Group {
	g := new(Group)
	g.ctx, g.cancel = context.WithCancel(context.Background())
	return g
}

// Context ends at Close.
func (g *Group) Context() context.Context { return g.ctx }

// Go runs task on a goroutine that Close waits for. After Close it does nothing.
func (g *Group) Go(task func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() == nil {
		g.tasks.Go(task)
	}
}

// Close ends Context and waits for the tasks. It may be called more than once, but not from a task.
func (g *Group) Close() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.tasks.Wait()
}
