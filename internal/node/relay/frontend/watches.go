package frontend

import (
	"sync"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// watchTable holds the polls that await the delivery of a height.
type watchTable struct {
	mutex           sync.Mutex
	deliveredHeight uint64
	polls           map[*client]lightproto.Poll
}

// add reports whether poll has to wait.
func (t *watchTable) add(c *client, poll lightproto.Poll) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if poll.WatchedHeight <= t.deliveredHeight {
		return false
	}
	if t.polls == nil {
		t.polls = map[*client]lightproto.Poll{}
	}
	t.polls[c] = poll
	return true
}

func (t *watchTable) remove(c *client) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.polls, c)
}

// advance removes and returns the polls that watch at most height.
func (t *watchTable) advance(height uint64) map[*client]lightproto.Poll {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	due := map[*client]lightproto.Poll{}
	t.deliveredHeight = height
	for c, poll := range t.polls {
		if poll.WatchedHeight <= height {
			due[c] = poll
			delete(t.polls, c)
		}
	}
	return due
}
