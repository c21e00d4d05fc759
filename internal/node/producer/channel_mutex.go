package producer

// channelMutex is a lock that may be held during a timeout. Unlike the waiters of a sync.Mutex, its waiters let simulated time advance.
type channelMutex chan struct{}

func newChannelMutex() channelMutex { return make(channelMutex, 1) }

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }
