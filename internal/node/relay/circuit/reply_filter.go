package circuit

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// unknownHeaderTimeout is how long a frame waits for this relay to learn its header.
	unknownHeaderTimeout = 10 * time.Second
	// maxHeldSize bounds the bytes of one role's frames that wait. Each peer has an equal share.
	maxHeldSize = budget.HeldReplySize / 2
	// heldFrameOverhead is charged for each such frame, which bounds their number.
	heldFrameOverhead = 8 << 10
	// MaxHeldFrameCount is that bound, over all peers.
	MaxHeldFrameCount = maxHeldSize / heldFrameOverhead
)

// blockKey is what an entry and a middle need to know of a header.
type blockKey struct {
	hash          header.Hash
	tag           headerTag
	height        uint64
	exitReplySize int
}

func newBlockKey(sampled header.Header) blockKey {
	hash := sampled.Hash()
	return blockKey{hash, computeHeaderTag(hash), sampled.Height, onion.GetExitReplySize(sampled.Commitment.Geometry())}
}

func (k blockKey) getMiddleReplySize() int { return k.exitReplySize + onion.MiddleReplyOverhead }

// replyHandler receives a frame whose height and reply size match record.
type replyHandler func(relayIndex int, record ledger.Record, replies *relayproto.Replies)

// replyFilter passes on the frames of replies for headers that are in the ledger, and holds the others for a while.
// A light node takes a forwarded reply as this relay's statement that the block is within retention.
type replyFilter struct {
	*Config
	getReplySize func(blockKey) int
	handler      replyHandler

	mutex     sync.Mutex
	held      []heldFrame
	heldSizes []int // By relay index.
}

type heldFrame struct {
	*relayproto.Replies
	relayIndex int
	receivedAt time.Time
}

func newReplyFilter(config *Config, kind transport.Kind, getReplySize func(blockKey) int, handler replyHandler) *replyFilter {
	f := &replyFilter{Config: config, getReplySize: getReplySize, handler: handler, heldSizes: make([]int, config.CountRelays())}
	peers.HandleFrames(config.Links, kind, relayproto.MaxRepliesFrameSize, relayproto.DecodeReplies, f.handleFrame)
	config.Runtime.Mesh.SetRankFunc(kind, func(firstPart []byte) uint64 {
		if height := relayproto.ReadRepliesHeight(firstPart); config.History.IsRecent(height) {
			return peers.RankReplies(kind, height)
		}
		return 0
	})
	return f
}

func (f *replyFilter) handleFrame(relayIndex int, replies *relayproto.Replies) {
	if record, _ := f.Ledger.Get(replies.HeaderHash); record.ShardRoots != nil {
		f.passFrame(relayIndex, record, replies)
		return
	}
	f.takeFrames(func(held heldFrame) bool {
		isExpired := time.Since(held.receivedAt) > unknownHeaderTimeout
		if isExpired {
			f.Runtime.CountDrop("reply_for_unknown_header")
		}
		return isExpired
	})
	f.holdFrame(relayIndex, replies)
	record, _ := f.Ledger.Get(replies.HeaderHash) // It may have arrived since the first lookup.
	f.releaseFrames(record)
}

func (f *replyFilter) holdFrame(relayIndex int, replies *relayproto.Replies) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	frameSize := heldFrameOverhead + len(replies.Entries)
	size := f.heldSizes[relayIndex] + frameSize
	if size > maxHeldSize/len(f.heldSizes) || !f.Runtime.Budgets.Get(budget.HeldReplies).TryAcquire(frameSize) {
		f.Runtime.CountDrop("reply_for_unknown_header")
		return
	}
	replies.Entries = bytes.Clone(replies.Entries)
	f.held, f.heldSizes[relayIndex] = append(f.held, heldFrame{replies, relayIndex, time.Now()}), size
}

func (f *replyFilter) takeFrames(isTaken func(heldFrame) bool) (taken []heldFrame) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.held = slices.DeleteFunc(f.held, func(held heldFrame) bool {
		if !isTaken(held) {
			return false
		}
		taken = append(taken, held)
		f.heldSizes[held.relayIndex] -= heldFrameOverhead + len(held.Entries)
		f.Runtime.Budgets.Get(budget.HeldReplies).Release(heldFrameOverhead + len(held.Entries))
		return true
	})
	return taken
}

// releaseFrames passes on the frames that wait for record.
func (f *replyFilter) releaseFrames(record ledger.Record) {
	if record.ShardRoots == nil {
		return
	}
	hash := record.Header.Hash()
	for _, held := range f.takeFrames(func(held heldFrame) bool { return held.HeaderHash == hash }) {
		f.passFrame(held.relayIndex, record, held.Replies)
	}
}

func (f *replyFilter) passFrame(relayIndex int, record ledger.Record, replies *relayproto.Replies) {
	switch key := newBlockKey(record.Header); {
	case record.Rejected || replies.Height != key.height || replies.ReplySize != f.getReplySize(key):
		f.Runtime.CountDrop("reply_invalid")
	case !f.IsRetained(record):
		f.Runtime.CountDrop("reply_for_pruned_height")
	default:
		f.handler(relayIndex, record, replies)
	}
}
