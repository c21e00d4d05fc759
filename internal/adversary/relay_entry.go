package adversary

import (
	"context"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/adversary/attack"
	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/ledger"
	"github.com/baltra/dasnet/internal/lightlink"
	"github.com/baltra/dasnet/internal/lightproto"
	"github.com/baltra/dasnet/internal/roster"
)

// headerAudienceCount connections of each entry form attack.AudienceHeaderToFew.
const headerAudienceCount = 3

// colludingEntry removes and adds messages on the connections of light nodes.
type colludingEntry struct {
	// isTargetEntry is true at the one relay whose clients an attack singles out.
	isTargetEntry bool

	mutex   sync.Mutex
	conns   []*filteredConn // oldest first
	filters []messageFilter // replaced, never modified
}

// messageFilter removes the messages for which shouldDrop is true, until ctx ends.
type messageFilter struct {
	ctx        context.Context
	shouldDrop func(*filteredConn, lightproto.Message) bool
}

type filteredConn struct {
	lightlink.Conn
	entry      *colludingEntry
	writeMutex sync.Mutex
}

func (e *colludingEntry) serveClient(conn lightlink.Conn, serveHonestly func(lightlink.Conn)) {
	filtered := &filteredConn{Conn: conn, entry: e}
	e.mutex.Lock()
	e.conns = append(e.conns, filtered)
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
	var kept []byte
	err := lightproto.Decode(data, func(message lightproto.Message) error {
		if !slices.ContainsFunc(filters, func(filter messageFilter) bool { return filter.ctx.Err() == nil && filter.shouldDrop(c, message) }) {
			kept = lightproto.Append(kept, message)
		}
		return nil
	})
	if err != nil || kept == nil {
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
	var data []byte
	for _, message := range messages {
		data = lightproto.Append(data, message)
	}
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

// forgeHints tells the clients, until ctx ends, that every honest relay is down.
func (e *colludingEntry) forgeHints(ctx context.Context, honestRelays []roster.NodeID) {
	e.addFilter(ctx, func(_ *filteredConn, message lightproto.Message) bool {
		_, isHints := message.(*lightproto.Hints)
		return isHints
	})
	hints := &lightproto.Hints{}
	for _, id := range honestRelays {
		hints.RelayIndices = append(hints.RelayIndices, id.Index)
	}
	injectMessages(e.listConns(), hints)
}

// restrictAudience keeps the samples of a block from the clients outside audience.
func (e *colludingEntry) restrictAudience(ctx context.Context, hash header.Hash, audience string) {
	ranks := rankConns(e.listConns())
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

// concealBlock splits the clients of an entry that has no fraud proof to send:
// a third gets no message at all, a third nothing about the block, and the
// others its header and samples.
func (e *colludingEntry) concealBlock(ctx context.Context, hash header.Hash) {
	ranks := rankConns(e.listConns())
	e.addFilter(ctx, func(conn *filteredConn, message lightproto.Message) bool {
		return ranks[conn]%3 == 0 || ranks[conn]%3 == 1 && revealsBlock(message, hash)
	})
}

func rankConns(conns []*filteredConn) map[*filteredConn]int {
	ranks := make(map[*filteredConn]int, len(conns))
	for rank, conn := range conns {
		ranks[conn] = rank
	}
	return ranks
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
