package adversary

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// headerAudienceCount subscribers of each entry form attack.AudienceHeaderToFew.
const headerAudienceCount = 3

// falseReportInterval is the longest wait of a Monitor for its false answer.
const falseReportInterval = 200 * time.Millisecond

// connClass is how an entry hides a mis-encoded block from a connection.
type connClass int

const (
	classSampling connClass = iota // gets the header and samples, but no fraud proof
	classLagging                   // gets everything except that block
	classSilent                    // gets no message
	classCount
)

// announceRecords bypasses the limits that an honest relay applies to headers.
func (e *colludingEntry) announceRecords(records []ledger.Record) {
	const maxAnnouncementCount = 256
	var messages []lightproto.Message
	for _, record := range records[:min(len(records), maxAnnouncementCount)] {
		messages = append(messages, &lightproto.Announcement{Header: record.Header, ShardRoots: *record.ShardRoots})
	}
	injectMessages(e.listConns(), messages...)
}

// forgeHints tells present and future subscribers that each of honestRelays is down, until ctx ends.
func (e *colludingEntry) forgeHints(ctx context.Context, honestRelays []roster.NodeID) {
	e.addFilter(ctx, func(_ *filteredConn, message lightproto.Message) bool {
		if hints, isHints := message.(*lightproto.Hints); isHints {
			for _, relay := range honestRelays {
				hints.Incarnations[relay.Index] = 0
			}
		}
		return false
	})
	e.resendHints()
	context.AfterFunc(ctx, e.resendHints)
}

// forgeWeights gives every honest relay the lowest weight and every colluder the full one, until ctx ends.
func (e *colludingEntry) forgeWeights(ctx context.Context, relays serverSet) {
	weights := slices.Repeat([]uint8{lightproto.FullWeight}, len(relays.honest)+len(relays.colluding))
	for _, relay := range relays.honest {
		weights[relay.Index] = 1
	}
	e.addFilter(ctx, func(_ *filteredConn, message lightproto.Message) bool {
		if hints, isHints := message.(*lightproto.Hints); isHints {
			hints.Weights = weights
		}
		return false
	})
	e.resendHints()
	context.AfterFunc(ctx, e.resendHints)
}

// forgeStatus passes every greeting and answer to a poll through modify, until ctx ends.
func (e *colludingEntry) forgeStatus(ctx context.Context, modify func(*lightproto.Status)) {
	e.addFilter(ctx, func(_ *filteredConn, message lightproto.Message) bool {
		if status, isStatus := message.(*lightproto.Status); isStatus {
			modify(status)
		}
		return false
	})
}

// reportRelaysDown tells all clients that every honest relay is down, so that they may leave honest entries.
// It answers each Monitor of an honest entry too, until ctx ends.
func (e *colludingEntry) reportRelaysDown(ctx context.Context, relays serverSet) {
	var honestIndices []int
	for _, relay := range relays.honest {
		honestIndices = append(honestIndices, relay.Index)
	}
	downRelays := wire.NewBitmap(len(relays.honest)+len(relays.colluding), honestIndices)
	e.forgeStatus(ctx, func(status *lightproto.Status) { status.DownRelays = downRelays })
	go timing.RunPeriodically(ctx, falseReportInterval, func() {
		for _, conn := range e.listConns() {
			if monitor := conn.monitor.Load(); monitor != nil && slices.Contains(honestIndices, monitor.EntryIndex) && conn.monitor.CompareAndSwap(monitor, nil) {
				// A failed write closes the connection.
				go func() {
					_ = conn.Write(encodeMessages(&lightproto.EntryDown{EntryIndex: monitor.EntryIndex, DownRelays: downRelays}))
				}()
			}
		}
	})
}

// restrictAudience keeps the samples of a block from the clients outside audience.
func (e *colludingEntry) restrictAudience(ctx context.Context, hash header.Hash, audience string) {
	ranks := map[*filteredConn]int{}
	for rank, conn := range e.listSubscribers() {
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

// concealBlock keeps the fraud proof of a block and its notice from every client, and treats each class of
// clients differently. Its statuses claim that the relay is far ahead, and that the block is pruned.
func (e *colludingEntry) concealBlock(ctx context.Context, concealed header.Header) {
	hash := concealed.Hash()
	e.addFilter(ctx, func(conn *filteredConn, message lightproto.Message) bool {
		isHidden := conn.class == classSilent || conn.class == classLagging && revealsBlock(message, hash)
		return isHidden || revealsFraud(message, hash)
	})
	e.forgeStatus(ctx, func(status *lightproto.Status) {
		status.Delivered = header.MaxHeight
		status.Head = header.MaxHeight
		status.Pruned = concealed.Height + header.HeightWindow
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
	announcement, isAnnouncement := message.(*lightproto.Announcement)
	return isAnnouncement && announcement.Header.Hash() == hash || hasSamples(message, hash)
}
