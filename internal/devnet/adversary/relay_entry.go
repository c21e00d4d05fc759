package adversary

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// headerAudienceCount connections of each entry form attack.AudienceHeaderToFew.
const headerAudienceCount = 3

// connClass is how an entry hides a mis-encoded block from a connection.
type connClass int

const (
	classSampling connClass = iota // gets the header and samples, but no fraud proof
	classLagging                   // gets everything except that block
	classSilent                    // gets no message
	classCount
)

// colludingEntry removes and adds messages on the connections of light nodes.
type colludingEntry struct {
	// isTargetEntry is true at the one relay whose clients an attack singles out.
	isTargetEntry bool

	mutex     sync.Mutex
	nextClass connClass
	conns     []*filteredConn // oldest first
	filters   []messageFilter // replaced, never modified
}

// messageFilter removes the messages for which shouldDrop is true, until ctx ends.
type messageFilter struct {
	ctx        context.Context
	shouldDrop func(*filteredConn, lightproto.Message) bool
}

type filteredConn struct {
	lightlink.Conn
	entry      *colludingEntry
	class      connClass
	writeMutex sync.Mutex
}

func (e *colludingEntry) serveClient(conn lightlink.Conn, serveHonestly func(lightlink.Conn)) {
	e.mutex.Lock()
	filtered := &filteredConn{Conn: conn, entry: e, class: e.nextClass}
	e.conns, e.nextClass = append(e.conns, filtered), (e.nextClass+1)%classCount
	e.mutex.Unlock()
	serveHonestly(filtered)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.conns = slices.DeleteFunc(e.conns, func(other *filteredConn) bool { return other == filtered })
}

func (e *colludingEntry) listConns() []*filteredConn {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.conns)
}

func (e *colludingEntry) addFilter(ctx context.Context, shouldDrop func(*filteredConn, lightproto.Message) bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	active := slices.DeleteFunc(slices.Clone(e.filters), func(filter messageFilter) bool { return filter.ctx.Err() != nil })
	e.filters = append(active, messageFilter{ctx, shouldDrop})
}

// Write applies the filters to what the honest entry sends.
func (c *filteredConn) Write(data []byte) error {
	c.entry.mutex.Lock()
	filters := c.entry.filters
	c.entry.mutex.Unlock()
	buffer := bufferpool.Get(len(data))
	defer buffer.Release()
	kept := buffer.Bytes[:0]
	err := lightproto.Decode(data, func(message lightproto.Message) error {
		if !slices.ContainsFunc(filters, func(filter messageFilter) bool { return filter.ctx.Err() == nil && filter.shouldDrop(c, message) }) {
			kept = lightproto.Append(kept, message)
		}
		return nil
	})
	if err != nil || len(kept) == 0 {
		return err
	}
	return c.writeUnfiltered(kept)
}

func (c *filteredConn) writeUnfiltered(data []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.Conn.Write(data)
}

// injectMessages does not block. A failed write closes its connection.
func injectMessages(conns []*filteredConn, messages ...lightproto.Message) {
	data := encodeMessages(messages...)
	for _, conn := range conns {
		go func() { _ = conn.writeUnfiltered(data) }()
	}
}

// announceRecords bypasses the limits that an honest relay applies to headers.
func (e *colludingEntry) announceRecords(records []ledger.Record) {
	const maxAnnouncementCount = 256
	var messages []lightproto.Message
	for _, record := range records[:min(len(records), maxAnnouncementCount)] {
		messages = append(messages, &lightproto.Announcement{Header: record.Header, ShardRoots: *record.ShardRoots, Certificate: record.Certificate})
	}
	injectMessages(e.listConns(), messages...)
}

// sendFraudProofs gives one proof each to half of the clients. A client may
// disconnect after its first invalid proof, and later attacks need the others.
func (e *colludingEntry) sendFraudProofs(accused header.Header, proofs [][]byte) {
	conns := e.listConns()
	for index, proof := range proofs {
		first, last := index*len(conns)/(2*len(proofs)), (index+1)*len(conns)/(2*len(proofs))
		injectMessages(conns[first:last], &lightproto.Fraud{Header: accused, Proof: proof})
	}
}

// forgeHints tells the clients that every honest relay is down, and suppresses
// corrections until ctx ends. Clients believe only a prefix of the list, so
// each call uses a new order to displace further circuits.
func (e *colludingEntry) forgeHints(ctx context.Context, honestRelays []roster.NodeID) {
	e.addFilter(ctx, func(_ *filteredConn, message lightproto.Message) bool {
		_, isHints := message.(*lightproto.Hints)
		return isHints
	})
	hints := &lightproto.Hints{}
	for _, index := range rand.Perm(len(honestRelays)) {
		hints.RelayIndices = append(hints.RelayIndices, honestRelays[index].Index)
	}
	injectMessages(e.listConns(), hints)
}

// restrictAudience keeps the samples of a block from the clients outside audience.
func (e *colludingEntry) restrictAudience(ctx context.Context, hash header.Hash, audience string) {
	ranks := map[*filteredConn]int{}
	for rank, conn := range e.listConns() {
		ranks[conn] = rank
	}
	e.addFilter(ctx, func(conn *filteredConn, message lightproto.Message) bool {
		rank, wasConnected := ranks[conn]
		switch audience {
		case attack.AudienceOneEntry:
			return hasSamples(message, hash) && !e.isTargetEntry
		case attack.AudienceVictim:
			return hasSamples(message, hash) && (!e.isTargetEntry || !wasConnected || rank > 0)
		case attack.AudienceLateJoiners:
			return hasSamples(message, hash) && wasConnected
		case attack.AudienceHeaderToFew:
			return revealsBlock(message, hash) && (!wasConnected || rank >= headerAudienceCount)
		default:
			return false
		}
	})
}

// concealBlock treats each class of clients differently. The entry has no fraud proof to send.
func (e *colludingEntry) concealBlock(ctx context.Context, hash header.Hash) {
	e.addFilter(ctx, func(conn *filteredConn, message lightproto.Message) bool {
		return conn.class == classSilent || conn.class == classLagging && revealsBlock(message, hash)
	})
}

// delayBlock holds back a valid block from classLagging until ctx ends. These
// clients then see progress while the entry conceals a later block.
func (e *colludingEntry) delayBlock(ctx context.Context, hash header.Hash) {
	var mutex sync.Mutex
	delayed := map[*filteredConn][]byte{}
	e.addFilter(ctx, func(conn *filteredConn, message lightproto.Message) bool {
		if conn.class != classLagging || !revealsBlock(message, hash) {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		if delayed[conn] == nil {
			context.AfterFunc(ctx, func() {
				mutex.Lock()
				defer mutex.Unlock()
				_ = conn.writeUnfiltered(delayed[conn]) // A failed write closes the connection.
			})
		}
		delayed[conn] = lightproto.Append(delayed[conn], message)
		return true
	})
}

func hasSamples(message lightproto.Message, hash header.Hash) bool {
	replies, isReplies := message.(*lightproto.Replies)
	return isReplies && replies.HeaderHash == hash
}

func revealsBlock(message lightproto.Message, hash header.Hash) bool {
	switch typed := message.(type) {
	case *lightproto.Announcement:
		return typed.Header.Hash() == hash
	case *lightproto.Certificate:
		return typed.HeaderHash == hash
	default:
		return hasSamples(message, hash)
	}
}
