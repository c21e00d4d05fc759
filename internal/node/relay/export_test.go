package relay

// Limits that the tests in package relay_test exceed on purpose.
const (
	MaxQueuedRequestCount = maxQueuedRequestCount
	MaxHeldFrameCount     = maxHeldSize / heldFrameOverhead
)

// SetMaxClientCount replaces Options.MaxClientCount for a relay that runs through ListTasks.
func (r *Relay) SetMaxClientCount(count int) { r.entry.maxSubscriberCount = count }
