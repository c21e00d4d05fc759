package adversary

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// colludingEntry removes, changes and adds messages on the connections of light nodes.
type colludingEntry struct {
	// isTargetEntry is true at the one relay whose clients an attack singles out.
	isTargetEntry    bool
	minBlockInterval time.Duration
	// proofSelectors maps a header.Hash to its proofSelector.
	proofSelectors sync.Map

	mutex     sync.Mutex
	nextClass connClass
	conns     []*filteredConn // oldest first
	filters   []messageFilter // replaced, never modified
}

// filterFunc may modify message, and reports whether to drop it.
type filterFunc func(conn *filteredConn, message lightproto.Message) (shouldDrop bool)

// messageFilter applies until ctx ends.
type messageFilter struct {
	ctx   context.Context
	apply filterFunc
}

type filteredConn struct {
	lightlink.Conn
	entry *colludingEntry
	class connClass
	// hints is the honest entry's last encoded lightproto.Hints. It is nil unless the client is subscribed.
	hints atomic.Pointer[[]byte]
	// monitor is the client's latest lightproto.Monitor, or nil.
	monitor    atomic.Pointer[lightproto.Monitor]
	writeMutex sync.Mutex
	// noticeQuota limits the false notices of all attacks.
	noticeQuota *rate.Limiter
}

func (e *colludingEntry) serveClient(conn lightlink.Conn, serveHonestly func(lightlink.Conn)) {
	e.mutex.Lock()
	filtered := &filteredConn{Conn: conn, entry: e, class: e.nextClass}
	filtered.noticeQuota = rate.NewLimiter(rate.Every(e.minBlockInterval/falseNoticesPerBlockInterval), falseNoticeBurst)
	e.conns = append(e.conns, filtered)
	e.nextClass = (e.nextClass + 1) % classCount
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

// listSubscribers returns the connections of the light nodes whose entry this relay is, oldest first.
func (e *colludingEntry) listSubscribers() []*filteredConn {
	return slices.DeleteFunc(e.listConns(), func(conn *filteredConn) bool { return conn.hints.Load() == nil })
}

func (e *colludingEntry) addFilter(ctx context.Context, apply filterFunc) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	hasEnded := func(filter messageFilter) bool { return filter.ctx.Err() != nil }
	e.filters = append(slices.DeleteFunc(slices.Clone(e.filters), hasEnded), messageFilter{ctx, apply})
}

// Read tracks the end of a subscription and the monitored entry, and removes the requests for false proofs.
func (c *filteredConn) Read() ([]byte, error) {
	data, err := c.Conn.Read()
	if err != nil {
		return nil, err
	}
	kept := make([]byte, 0, len(data))
	err = lightproto.Decode(data, func(message lightproto.Message) error {
		switch typed := message.(type) {
		case *lightproto.Subscribe:
			c.hints.Store(nil)
			c.monitor.Store(nil)
		case *lightproto.Monitor:
			c.monitor.Store(typed)
		}
		if !c.interceptProofRequest(message) {
			kept = lightproto.Append(kept, message)
		}
		return nil
	})
	return kept, err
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
		if _, isHints := message.(*lightproto.Hints); isHints {
			c.hints.Store(new(encodeMessages(message)))
		}
		for _, filter := range filters {
			if filter.ctx.Err() == nil && filter.apply(c, message) {
				return nil
			}
		}
		kept = lightproto.Append(kept, message)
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
	injectMessagesWith(conns, func(*filteredConn) []byte { return data })
}

// injectMessagesWith writes the result of selectData to each connection. It does not block.
func injectMessagesWith(conns []*filteredConn, selectData func(*filteredConn) []byte) {
	const connsPerWriter = 128 // Each concurrent write holds two copies of data.
	for group := range slices.Chunk(conns, connsPerWriter) {
		go func() {
			for _, conn := range group {
				if data := selectData(conn); len(data) > 0 {
					_ = conn.writeUnfiltered(data)
				}
			}
		}()
	}
}

// resendHints passes the honest entry's last hints through the current filters. It does not block.
func (e *colludingEntry) resendHints() {
	for _, conn := range e.listConns() {
		if hints := conn.hints.Load(); hints != nil {
			go func() { _ = conn.Write(*hints) }() // A failed write closes the connection.
		}
	}
}
