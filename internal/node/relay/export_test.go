package relay

// Limits that the tests in package relay_test exceed on purpose.
const (
	MaxQueuedRequestCount = maxQueuedRequestCount
	MaxHeldFrameCount     = maxHeldSize / heldFrameOverhead
	ShardFetchOverhead    = shardFetchOverhead
)

// SetMaxClientCount replaces Options.MaxClientCount for a relay that runs through ListTasks.
func (r *Relay) SetMaxClientCount(count int) { r.entry.maxSubscriberCount = count }

// SetFetchQuota replaces the exit's quota of fetched bytes.
func (r *Relay) SetFetchQuota(bytesPerSecond, burstSize int) {
	r.exit.archive.fetchQuota = newFetchQuota(r.exit.relayCount(), bytesPerSecond, burstSize)
}
