// Package transport connects the servers of a network. Each pair of roster
// members shares one mutually authenticated, encrypted TCP link that carries
// one-way messages and requests at two priorities. Anonymous readers use the
// same protocol for public requests. docs/formats/transport.md specifies it.
package transport

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// MaxFrameSize is the largest payload of a message, request or reply, in bytes.
const MaxFrameSize = 48 << 20

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Kind selects the handler of a message or request. The owning packages
// declare the constants: 0-15 transport, 16-47 dispersal and retrieval, 48-63
// storage, 64-79 recovery, 80-111 relay, 112-119 inspection, 120-127 epochs.
type Kind uint8

// Priority selects one of a link's two send queues, and how long a frame may wait for another to share a write.
// The frames of one queue arrive in the order sent.
type Priority uint8

const (
	// PriorityHigh frames preempt a partly sent PriorityLow frame.
	PriorityHigh Priority = iota
	// PriorityLow is for bulk data. Large replies to requests use it.
	PriorityLow
	// PriorityDeferred is PriorityHigh for a frame that leaves with the link's next write, or after MaxDeferral.
	PriorityDeferred
	// PriorityBatched is PriorityHigh for a frame that leaves with the link's next write, or after MaxBatchDelay.
	PriorityBatched
	// PriorityLowCopied is PriorityLow for parts that the caller reuses after Send.
	PriorityLowCopied
	// PriorityLowDeferred is PriorityLowCopied for a frame that leaves with the link's next write, or after MaxDeferral.
	PriorityLowDeferred

	priorityCount = 2
)

// The longest waits for another frame's write.
const (
	MaxDeferral   = 3 * time.Second
	MaxBatchDelay = 150 * time.Millisecond
)

// sendPolicies defines each Priority. Only messages are copied.
var sendPolicies = [...]struct {
	queue    Priority
	isCopied bool
	maxDelay time.Duration
}{
	PriorityHigh:        {queue: PriorityHigh, isCopied: true},
	PriorityLow:         {queue: PriorityLow},
	PriorityDeferred:    {queue: PriorityHigh, isCopied: true, maxDelay: MaxDeferral},
	PriorityBatched:     {queue: PriorityHigh, isCopied: true, maxDelay: MaxBatchDelay},
	PriorityLowCopied:   {queue: PriorityLow, isCopied: true},
	PriorityLowDeferred: {queue: PriorityLow, isCopied: true, maxDelay: MaxDeferral},
}

var (
	// ErrBusy reports that a queue or quota was full. The caller may retry. A
	// request handler may return it too.
	ErrBusy = errors.New("peer is busy")
	// ErrNotConnected reports that there was no link to the peer, or that it
	// closed before the reply arrived.
	ErrNotConnected = errors.New("peer is not connected")
)

// MessageHandler processes a one-way message.
// Calls are sequential per peer and priority, and the two priorities run concurrently.
// payload is valid only during the call, and may be modified in place. An error
// closes the link. The handler must not wait for a reply from the same peer.
type MessageHandler = func(from roster.NodeID, payload []byte) error

// RequestHandler answers a request on its own goroutine and owns payload. The
// reply is not copied and must stay unmodified. ctx ends when the caller
// cancels or the link closes. from.Role is roster.RoleAnonymous for a Reader.
type RequestHandler = func(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error)

// RequestOptions restricts the requests of one Kind.
type RequestOptions struct {
	// MaxSize is the largest payload in bytes. A larger one closes the link.
	MaxSize int
	// Public admits anonymous readers as well as roster members.
	Public bool
	// IsBulk makes the requests of anonymous readers and of storage nodes wait for their share of the link and the CPU. See readerQuota.
	IsBulk bool
	// Wait, if set, delays the handler without occupying one of the slots of handlers. It must return when ctx
	// ends. A link has one waiting request at most: the next one ends ctx, and the earlier one is then answered.
	Wait func(ctx context.Context, payload []byte)
}

// Requester sends requests to roster members.
type Requester interface {
	// Request returns the reply, which the caller owns. It fails with ErrBusy,
	// ErrNotConnected, a *RemoteError, the error of ctx, or an error for a reply
	// above maxReplySize bytes. payload is copied.
	Request(ctx context.Context, to roster.NodeID, kind Kind, payload []byte, maxReplySize int) ([]byte, error)
}

// Mesh is a server's set of links to all other roster members. It has no link
// to itself. Its methods are safe for concurrent use. Register handlers and
// subscribers before the mesh starts.
type Mesh interface {
	Requester
	// Self returns the local node.
	Self() roster.NodeID
	// Send queues the concatenation of parts as one message and never blocks.
	// It returns false if the link is down or its queue is full. At PriorityLow
	// the bytes of parts are not copied and must stay unmodified, and a part
	// sent to many peers counts once toward the limit of all queues. A link that
	// closes loses its queued messages.
	Send(to roster.NodeID, kind Kind, priority Priority, parts ...[]byte) bool
	// SetRankFunc orders the queued messages of kind by the rank that getRank derives from their first part. A message
	// overtakes those of a higher rank, of any kind. One with the rank 0, which is the default, overtakes none.
	SetRankFunc(kind Kind, getRank func(firstPart []byte) uint64)
	// GetQueuedSize returns the bytes of the queued PriorityLow messages to peer whose rank is from 1 to maxRank.
	GetQueuedSize(peer roster.NodeID, maxRank uint64) int
	// FlushBatched ends the wait of all PriorityBatched frames.
	FlushBatched()
	// Handle sets the handler for messages of kind from roster members. A
	// message above maxSize bytes closes its link.
	Handle(kind Kind, maxSize int, handler MessageHandler)
	// HandleRequest sets the handler for requests of kind.
	HandleRequest(kind Kind, options RequestOptions, handler RequestHandler)
	// IsConnected reports whether the link to peer is up.
	IsConnected(peer roster.NodeID) bool
	// Redial dials peer now if its link is down, without waiting for the backoff.
	Redial(peer roster.NodeID)
	// SetYielding sets whether a peer may replace its link to this producer process, although that answers,
	// by one to another process with the same key. It is initially false.
	SetYielding(isYielding bool)
	// OnLinkChange adds a subscriber. For each peer, calls alternate strictly:
	// connected before the link's first message, disconnected after its last.
	// They run on the link's reader goroutine.
	OnLinkChange(subscriber func(peer roster.NodeID, connected bool))
}

// DialTCP is the default DialFunc. Links send their own keepalives.
func DialTCP(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	return dialer.DialContext(ctx, network, address)
}
