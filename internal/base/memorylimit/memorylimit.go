// Package memorylimit divides one limit among all buffers that a server's peers and clients can fill.
// No share grows with the number of clients, but ReceiveWindows is at least 1 MiB per peer. The shares are fixed,
// so that a flood of one kind takes nothing from the others. All values are in bytes.
package memorylimit

// Total is the limit of one process.
const Total = 1280 << 20

// The shares of every server.
const (
	SendQueues       = 128 << 20
	ReceiveWindows   = 64 << 20
	MemberReplies    = 96 << 20
	AnonymousReplies = 64 << 20
)

// The shares of a relay.
const (
	// RecoveryCells wait at an exit, and Uploads on their way there.
	RecoveryCells, Uploads = 192 << 20, 256 << 20
	// HeldReplies wait for their header, PendingReplies for a step, and Bundles for a subscriber's other replies.
	HeldReplies, PendingReplies, Bundles = 96 << 20, 64 << 20, 192 << 20
	// Outboxes hold the messages that light nodes have yet to read. They get the rest.
	Outboxes = Total - SendQueues - ReceiveWindows - MemberReplies - AnonymousReplies -
		RecoveryCells - Uploads - HeldReplies - PendingReplies - Bundles
)

// This conversion does not compile if the other shares exceed Total.
const _ = uint(Outboxes)
