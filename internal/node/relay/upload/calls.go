package upload

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/recovery"
)

const (
	// callTickInterval is the period at which open calls reach new subscribers.
	callTickInterval = 100 * time.Millisecond
	// maxCallBatchDelay bounds how long a new call waits for calls that the relay is still checking.
	// Blocks that are called together share their onions.
	maxCallBatchDelay = time.Second
	// The time between two calls to all clients triples from minCallInterval to maxCallInterval.
	// Exits keep their cells meanwhile, so a repeat only replaces lost uploads.
	minCallInterval, maxCallInterval = 10 * time.Second, 90 * time.Second
	// maxRepeatDelay bounds how long a repeat waits for the result of the first answers, whose work it would double.
	maxRepeatDelay = 13 * time.Second
	// After callLapseTimeout without an open call, exits are about to discard their cells, so the next call starts anew.
	callLapseTimeout = 15 * time.Second
)

// callClients passes the open recovery calls to the light nodes. It is idle while there are none.
func (u *Router) callClients(ctx context.Context, clients *frontend.Frontend) {
	schedule := callSchedule{calls: map[onion.CalledBlock]recoveryCall{}}
	for timing.WaitForSignal(ctx, u.hasOpenCalls) && timing.Sleep(ctx, callTickInterval) {
		if open := u.pool.GetOpenCalls(); len(open) > 0 {
			callForCells(clients, schedule.advance(time.Now(), open, u.pool.GetActivity()))
			u.HandleOpenCall()
		}
	}
}

func callForCells(clients *frontend.Frontend, round callRound) {
	down := clients.GetDownRelays()
	dueMessages, allMessages, repeatedMessages := encodeCalls(round.due, down), encodeCalls(round.all, down), encodeCalls(round.repeated, down)
	clients.SendSelected(func(subscribedAt time.Time) []outbox.Message {
		switch {
		case subscribedAt.IsZero(): // A node's own entry may have withheld the first call or its answer.
			return repeatedMessages
		case subscribedAt.Before(round.calledBefore):
			return dueMessages
		}
		return allMessages
	})
}

// encodeCalls sorts blocks newest first, so that entries with the same calls send the same lists.
func encodeCalls(blocks onion.CalledBlocks, downRelays wire.Bitmap) (messages []outbox.Message) {
	slices.SortFunc(blocks, func(a, b onion.CalledBlock) int {
		return cmp.Or(cmp.Compare(b.Height, a.Height), bytes.Compare(a.HeaderHash[:], b.HeaderHash[:]))
	})
	for batch := range slices.Chunk(blocks, onion.MaxCalledBlockCount) {
		messages = append(messages, outbox.EncodeShared(&lightproto.RecoveryCall{Blocks: batch, DownRelays: downRelays}))
	}
	return messages
}

// callSchedule decides when an entry asks its subscribers for each block.
type callSchedule struct {
	calls map[onion.CalledBlock]recoveryCall
	// delayTickCount is the number of ticks for which new calls have waited.
	delayTickCount int
}

type recoveryCall struct {
	interval            time.Duration
	repeatAt, updatedAt time.Time
}

// callRound is the calls of one tick: due for those who subscribed before calledBefore, and all for the others.
type callRound struct {
	due, all onion.CalledBlocks
	// repeated is the part of due that has been called before, and goes to standbys too.
	repeated     onion.CalledBlocks
	calledBefore time.Time
}

// advance runs once per callTickInterval.
func (s *callSchedule) advance(now time.Time, open recovery.OpenCalls, activity recovery.Activity) callRound {
	maps.DeleteFunc(s.calls, func(_ onion.CalledBlock, call recoveryCall) bool { return now.Sub(call.updatedAt) > callLapseTimeout })
	round, delayTickCount := callRound{calledBefore: now}, s.delayTickCount
	s.delayTickCount = 0
	for block := range open {
		call, isKnown := s.calls[block]
		switch {
		case !isKnown && activity.IsChecking && delayTickCount < int(maxCallBatchDelay/callTickInterval):
			s.delayTickCount = delayTickCount + 1
			continue
		case !now.Before(call.repeatAt) && (!isKnown || !activity.Dispersing[block]) && (!activity.IsDelivering || now.Sub(call.repeatAt) >= maxRepeatDelay):
			call.interval = min(max(3*call.interval, minCallInterval), maxCallInterval)
			call.repeatAt = now.Add(call.interval)
			if round.due = append(round.due, block); isKnown {
				round.repeated = append(round.repeated, block)
			}
		case call.updatedAt.Before(round.calledBefore):
			round.calledBefore = call.updatedAt
		}
		call.updatedAt = now
		s.calls[block] = call
		round.all = append(round.all, block)
	}
	return round
}
