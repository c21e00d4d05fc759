package light

import "time"

// NotifyNetworkChange tells the node that the device's network has returned or changed. The node closes its
// connections, which may be dead without an error, discards its backoff and reconnects at once. Call it once per
// change, because each call restarts the handshakes. A paused, closed or idle on-demand node stays disconnected.
// Config.OnVerdict must not call it.
func (n *Node) NotifyNetworkChange() {
	n.stepMutex.Lock()
	defer n.stepMutex.Unlock()
	// A node that waits for its store's lock has no connection, and must not write to the store.
	if n.isPaused || n.unlockedStore != nil {
		return
	}
	n.suspendSampler()
	n.isPaused = false
	n.timer.Reset(time.Nanosecond)
}
