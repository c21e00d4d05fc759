// Package connections keeps a light node's standing connections: it dials them, sends their
// keepalives, closes those that do not answer, and bounds what each relay can make the node read.
package connections

import (
	"errors"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
)

// MaxCount random relays all collude with a probability below 4e-6, if a third of any roster does.
const MaxCount = 12

// GetTargetCount returns the number of relays to which a light node stays connected. At least one
// of them is honest: certainly in a small roster, and with overwhelming probability in a large one.
func GetTargetCount(relayCount int) int { return min(GetFaultLimit(relayCount)+1, MaxCount) }

// GetFaultLimit returns a third of relayCount, rounded up.
func GetFaultLimit(relayCount int) int { return (relayCount + 2) / 3 }

// Actions lists what the caller does to its links, in the order of the fields.
type Actions struct {
	// Disconnects holds relay indices.
	Disconnects []int
	Dials       []Dial
	Messages    []Message
}

// Dial opens a link. IsStandby is set if the node has or awaits another, so that a busy relay may serve it last.
type Dial struct {
	RelayIndex int
	IsStandby  bool
}

// Message is one lightlink message.
type Message struct {
	RelayIndex int
	Data       []byte
}

// Hooks connects a Table to the parts that build on it.
type Hooks struct {
	// GetHead returns the highest height with a verified joint certificate.
	GetHead           func() uint64
	IsUnscheduledExit func(relayIndex int) bool
	// HandleClose follows the removal of a connection. It must clear the entry if that is the one.
	HandleClose func(*Connection)
}

// Connection is the link to one relay. Its exported fields are the relay's unverified reports.
type Connection struct {
	RelayIndex int
	// Head is the highest certified height that the relay has reported or announced.
	Head, OldestHeight, PrunedHeight uint64
	// DeliveredHeight is at most the node's own head at StatusAt.
	DeliveredHeight uint64
	DownRelays      wire.Bitmap
	// StatusAt is the time of the last Status, and ReportedAt that of the last message with DownRelays.
	StatusAt, ReportedAt time.Time

	isOpen bool // Set by the Status that ends the greeting.
	// polledAt is the time of the last Poll or of the greeting, and heardAt that of the relay's last message.
	dialedAt, polledAt, heardAt time.Time
	// askedAt is when the oldest request since heardAt was sent, and unansweredAt the oldest Poll since StatusAt. Either may be zero.
	askedAt, unansweredAt time.Time
	// closeAt is set once another relay has been heard while this one was unresponsive.
	closeAt time.Time
	// unansweredCount bounds the statuses that the relay may still send.
	unansweredCount int
	quota           quota
	outgoing        []byte
	shouldFlush     bool
}

// IsOpen reports whether the relay has ended its greeting.
func (c *Connection) IsOpen() bool { return c.isOpen }

// IsWriting reports whether the current step writes to c, so that one more message costs no write.
func (c *Connection) IsWriting() bool { return c.shouldFlush }

// Table holds the connections. At most one is the entry, and the others are standbys.
type Table struct {
	*step.Environment
	hooks Hooks
	store *store.Store
	// RelayRanks is a secret permutation. The relays with a rank below TargetCount are the preferred ones.
	RelayRanks  []int
	TargetCount int
	limit       int           // Of the connections; see SetLimit.
	connections []*Connection // In the order of their dials.
	entry       *Connection
	isAccepted  bool
	// fallbackContacts holds the relays, besides the preferred ones, that were connected when the node last had no backlog, or since.
	fallbackContacts wire.Bitmap
	forgedAt         map[int]time.Time // By relay index.
	actions          Actions
	dialState
	keepaliveState
}

// New returns a Table without connections.
func New(environment *step.Environment, stored *store.Store, hooks Hooks) *Table {
	relayCount := len(environment.Network.Relays)
	t := &Table{Environment: environment, hooks: hooks, store: stored, forgedAt: map[int]time.Time{}}
	t.RelayRanks, t.TargetCount = t.Secret.DeriveRelayRanks(environment.Network.Relays), GetTargetCount(relayCount)
	t.limit = t.TargetCount
	t.CloseAll()
	return t
}

// SetLimit closes the standbys beyond limit, and dials no more. Below TargetCount, the connections need not include an honest relay.
func (t *Table) SetLimit(limit int) {
	if limit = min(limit, t.TargetCount); limit > t.limit {
		t.isBootstrapping, t.dialAt = true, t.Now
	}
	t.limit = limit
	for _, c := range slices.Backward(t.connections) {
		if len(t.connections) > limit && c != t.entry {
			t.Close(c)
		}
	}
}

// List returns the connections and the dials in progress. The caller must not modify the slice.
func (t *Table) List() []*Connection { return t.connections }

// Find returns nil if the node has no connection to relayIndex and is not dialing it.
func (t *Table) Find(relayIndex int) *Connection {
	if index := slices.IndexFunc(t.connections, func(c *Connection) bool { return c.RelayIndex == relayIndex }); index >= 0 {
		return t.connections[index]
	}
	return nil
}

// CountOpen returns the number of open connections.
func (t *Table) CountOpen() int { return step.CountElements(t.connections, (*Connection).IsOpen) }

// SetEntry records the connection on which the node has subscribed, or nil, and whether its relay has accepted that.
func (t *Table) SetEntry(c *Connection, isAccepted bool) { t.entry, t.isAccepted = c, isAccepted }

// Entry returns the connection of SetEntry.
func (t *Table) Entry() *Connection { return t.entry }

// HasEntry reports whether an entry has accepted the node.
func (t *Table) HasEntry() bool { return t.isAccepted }

// IsStandby reports whether c is open and not the entry.
func (t *Table) IsStandby(c *Connection) bool { return c.isOpen && c != t.entry }

// IsSilentFor reports whether the relay of c has sent nothing for duration since a request.
func (t *Table) IsSilentFor(c *Connection, duration time.Duration) bool {
	return !c.askedAt.IsZero() && t.Now.Sub(c.askedAt) >= duration
}

// OwesStatusFor reports whether a Poll on c has been unanswered for duration, whatever else the relay has sent.
func (t *Table) OwesStatusFor(c *Connection, duration time.Duration) bool {
	return !c.unansweredAt.IsZero() && t.Now.Sub(c.unansweredAt) >= duration
}

// IsResponsive reports whether c is open and has ignored no request for step.ResponseTimeout.
func (t *Table) IsResponsive(c *Connection) bool {
	return c.isOpen && !t.IsSilentFor(c, step.ResponseTimeout)
}

// IsConnected reports whether the node has an entry that answers.
func (t *Table) IsConnected() bool { return t.HasEntry() && t.IsResponsive(t.entry) }

// IsUnanswered reports whether the node is not connected, and a relay ignores its requests.
func (t *Table) IsUnanswered() bool {
	return !t.IsConnected() && slices.ContainsFunc(t.connections, func(c *Connection) bool { return t.IsSilentFor(c, step.ResponseTimeout) })
}

// CountWorking presumes that the cause of an unanswered request affects every relay that has not answered since.
func (t *Table) CountWorking() int {
	isUnanswered := t.IsUnanswered()
	return step.CountElements(t.connections, func(c *Connection) bool {
		return t.IsResponsive(c) && (!isUnanswered || slices.ContainsFunc(t.connections, func(other *Connection) bool {
			return t.IsSilentFor(other, step.ResponseTimeout) && c.StatusAt.After(other.askedAt)
		}))
	})
}

// RecordData counts a link message of size bytes against the quota of source, and starts the timeout of the unresponsive
// connections. While no relay is heard, as in a stall of all of them, none is closed, because new dials would only prolong the stall.
func (t *Table) RecordData(source *Connection, size int) error {
	source.heardAt, source.askedAt, source.closeAt = t.Now, time.Time{}, time.Time{}
	for _, c := range t.connections {
		if c.closeAt.IsZero() && t.IsSilentFor(c, step.ResponseTimeout) {
			c.closeAt = t.Now.Add(step.ResponseTimeout)
		}
	}
	return t.chargeDownlink(source, size)
}

// HandleStatus ends the greeting of c, or answers a Poll.
func (t *Table) HandleStatus(c *Connection, status *lightproto.Status) error {
	if c.isOpen && c.unansweredCount == 0 {
		return errors.New("status without a poll")
	}
	c.Head, c.DeliveredHeight = max(c.Head, status.Head), min(status.Delivered, t.hooks.GetHead())
	c.OldestHeight, c.PrunedHeight, c.StatusAt, c.unansweredAt = status.Oldest, status.Pruned, t.Now, time.Time{}
	t.SetDownRelays(c, status.DownRelays)
	if c.isOpen {
		c.unansweredCount--
	} else {
		t.handleGreeting(c)
	}
	return nil
}

// SetDownRelays records which relays the relay of c finds down or excludes.
func (t *Table) SetDownRelays(c *Connection, downRelays wire.Bitmap) {
	c.DownRelays, c.ReportedAt = append(c.DownRelays[:0], downRelays...), t.Now
}

// SendRequest sends a message that the relay answers at once.
func (t *Table) SendRequest(c *Connection, message lightproto.Message) {
	c.askedAt = step.SelectEarlier(c.askedAt, t.Now)
	t.SendMessage(c, message)
}

// SendMessage sends message at the end of this step.
func (t *Table) SendMessage(c *Connection, message lightproto.Message) {
	t.QueueMessage(c, message)
	c.shouldFlush = true
}

// QueueMessage lets message wait for the connection's next write.
func (t *Table) QueueMessage(c *Connection, message lightproto.Message) {
	c.quota.creditRequest(t.Now, message)
	if c.outgoing = lightproto.Append(c.outgoing, message); len(c.outgoing) >= lightproto.MaxUplinkBatchSize {
		t.flushConnection(c)
	}
}

func (t *Table) flushConnection(c *Connection) {
	if len(c.outgoing) > 0 {
		t.actions.Messages = append(t.actions.Messages, Message{RelayIndex: c.RelayIndex, Data: c.outgoing})
	}
	c.outgoing, c.shouldFlush = nil, false
}

// TakeActions returns the actions since the last call.
func (t *Table) TakeActions() (actions Actions) {
	for _, c := range t.connections {
		if c.shouldFlush {
			t.flushConnection(c)
		}
	}
	actions, t.actions = t.actions, Actions{}
	return actions
}

// ScheduleTicks registers the table's deadlines.
func (t *Table) ScheduleTicks() {
	t.ScheduleTick(t.dialAt, t.keepaliveAt)
	for _, c := range t.connections {
		if !c.askedAt.IsZero() {
			t.ScheduleTick(c.askedAt.Add(step.AnswerTimeout), c.askedAt.Add(step.EntryTimeout), c.askedAt.Add(step.ResponseTimeout), c.closeAt, t.replaceAt)
		}
	}
}
