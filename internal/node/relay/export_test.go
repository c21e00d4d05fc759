package relay

// Limits that the tests in package relay_test exceed on purpose.
const (
	MaxQueuedRequestCount = maxQueuedRequestCount
	MaxHeldFrameCount     = maxHeldSize / heldFrameOverhead
	ShardFetchOverhead    = shardFetchOverhead
	MaxCircuitReplyCount  = maxCircuitReplyCount
)

// SetMaxClientCount replaces Options.MaxClientCount for a relay that runs through ListTasks.
func (r *Relay) SetMaxClientCount(count int) { r.entry.maxSubscriberCount = count }

// SetFetchQuota replaces the exit's quota of fetched bytes.
func (r *Relay) SetFetchQuota(bytesPerSecond, burstSize int) {
	r.exit.archive.fetchQuota = newFetchQuota(r.exit.relayCount(), bytesPerSecond, burstSize)
}

// FillWindow makes every push with a reply wait for as long as an undelivered certified block can.
func (r *Relay) FillWindow() {
	w := r.exit.window
	w.mutex.Lock()
	w.getProgress = func(blockKey) (isCertified, isDelivered bool) { return true, false }
	w.mutex.Unlock()
	w.waitForSlot(blockKey{}, maxWindowSize)
}
