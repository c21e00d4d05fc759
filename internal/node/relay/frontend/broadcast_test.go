package frontend

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/lightlink"
	"github.com/baltra/dasnet/internal/transport/pacing"
)

// noticeConn records when each fraud notice was written.
type noticeConn struct {
	lightlink.Conn
	writeCount  atomic.Int64
	noticeTimes []time.Time
}

func (c *noticeConn) Write(data []byte) error {
	c.writeCount.Add(1)
	return lightproto.Decode(data, func(lightproto.Message) error {
		c.noticeTimes = append(c.noticeTimes, time.Now())
		return nil
	})
}

func newBroadcastFrontend(t *testing.T, standbyCount int, getHead func() uint64) (*Frontend, []noticeConn) {
	f := &Frontend{clients: newClientTable(nil, nil), sessionContext: t.Context(), getHead: getHead, coreCount: 1}
	limit := outbox.NewLimit(budget.NewAccount(budget.OutboxSize), nil)
	f.outboxLimit, limit.Pacer = limit, new(pacing.Pacer)
	conns := make([]noticeConn, standbyCount)
	for index := range conns {
		f.clients.add(&client{outbox: outbox.New(&conns[index], limit)})
	}
	return f, conns
}

func TestSeriesOfFraudsSharesTheWritesToManyStandbys(t *testing.T) {
	const fraudCount = 16
	for _, test := range []struct {
		standbyCount, maxMeanWriteCount int
		maxDelay                        time.Duration
	}{{1000, fraudCount, time.Second}, {8600, 7, 4 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			f, conns := newBroadcastFrontend(t, test.standbyCount, func() uint64 { return 0 })
			var broadcastTimes []time.Time
			for height := range uint64(fraudCount) {
				if height >= roster.DefaultBurstBlockCount {
					time.Sleep(roster.DefaultMinBlockInterval)
				}
				broadcastTimes = append(broadcastTimes, time.Now())
				f.Broadcast(&lightproto.FraudNotice{Height: height + 1, ProofSize: 1})
			}
			time.Sleep(time.Minute)
			synctest.Wait()
			for connIndex := range conns {
				conn := &conns[connIndex]
				for index, broadcastTime := range broadcastTimes {
					if index >= len(conn.noticeTimes) || conn.noticeTimes[index].Sub(broadcastTime) > test.maxDelay {
						t.Fatalf("%d standbys: notice %d was not written within %v", test.standbyCount, index, test.maxDelay)
					}
				}
			}
			if writeCount := countWrites(conns); writeCount > test.maxMeanWriteCount*test.standbyCount {
				t.Errorf("%d writes to %d standbys, expected at most %d each", writeCount, test.standbyCount, test.maxMeanWriteCount)
			}
		})
	}
}

func TestWritesToStandbysLeadBetweenBlocksAndYieldOnlyThatLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const standbyCount = 8600
		var head atomic.Uint64
		f, conns := newBroadcastFrontend(t, standbyCount, head.Load)
		f.Broadcast(&lightproto.FraudNotice{Height: 1, ProofSize: 1})
		time.Sleep(time.Millisecond) // No step coincides with a count.
		// The block of the second phase is never delivered. An even rate would write a quarter in each second.
		for _, phase := range []struct {
			head                   uint64
			duration               time.Duration
			minPercent, maxPercent int
		}{{0, time.Second, 48, 52}, {2, 900 * time.Millisecond, 48, 52}, {2, 1100 * time.Millisecond, 73, 77}, {2, time.Second, 100, 100}} {
			head.Store(phase.head)
			time.Sleep(phase.duration)
			synctest.Wait()
			if percent := 100 * countWrites(conns) / standbyCount; percent < phase.minPercent || percent > phase.maxPercent {
				t.Errorf("%d%% of the writes after phase %+v", percent, phase)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestRelayWithFourCoresNotifiesSubscribersAtOnceAndStandbysAfterTheirLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const subscriberCount, standbyCount = 780, 8600
		f, standbys := newBroadcastFrontend(t, standbyCount, func() uint64 { return 1 }) // That block is never delivered.
		f.coreCount = 4
		subscribers, start := make([]noticeConn, subscriberCount), time.Now()
		for index := range subscribers {
			c := &client{outbox: outbox.New(&subscribers[index], outbox.NewLimit(budget.NewAccount(budget.OutboxSize), nil))}
			f.clients.add(c)
			f.clients.requestTimes[c] = start
		}
		f.Broadcast(&lightproto.FraudNotice{Height: 2, ProofSize: 1})
		time.Sleep(time.Minute)
		synctest.Wait()
		requireNotices := func(conns []noticeConn, minDelay, maxDelay time.Duration) {
			t.Helper()
			for index := range conns {
				conn := &conns[index]
				if len(conn.noticeTimes) != 1 {
					t.Fatalf("%d notices on one connection, expected 1", len(conn.noticeTimes))
				}
				if delay := conn.noticeTimes[0].Sub(start); delay < minDelay || delay > maxDelay {
					t.Fatalf("notice after %v, expected %v to %v", delay, minDelay, maxDelay)
				}
			}
		}
		requireNotices(subscribers, 0, 100*time.Millisecond)
		requireNotices(standbys, subscriberSpread, 1600*time.Millisecond)
	})
}

func TestRelayWithABacklogNotifiesStandbysOnlyAtTheEvenRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const standbyCount = 8600
		f, conns := newBroadcastFrontend(t, standbyCount, func() uint64 { return 0 })
		f.coreCount = 4
		// A distant peer gives the pacer its first rate, of 118 MB/s.
		f.outboxLimit.Pacer.AddSocket(pacing.Socket{ReadCounters: func() pacing.Counters { return pacing.Counters{MinRoundTrip: time.Second} }})
		f.outboxLimit.Pacer.Reserve(1 << 20)
		f.outboxLimit.Pacer.ReserveSustained(3 * 118e6)
		f.Broadcast(&lightproto.FraudNotice{Height: 1, ProofSize: 1})
		// The backlog exceeds maxLeadBacklog for 2 s, in which an even rate writes half. The rest then takes 0.5 s.
		for _, phase := range []struct {
			duration               time.Duration
			minPercent, maxPercent int
		}{{1990 * time.Millisecond, 48, 52}, {550 * time.Millisecond, 100, 100}} {
			time.Sleep(phase.duration)
			synctest.Wait()
			if percent := 100 * countWrites(conns) / standbyCount; percent < phase.minPercent || percent > phase.maxPercent {
				t.Errorf("%d%% of the writes after phase %+v", percent, phase)
			}
		}
		time.Sleep(time.Minute)
	})
}

func countWrites(conns []noticeConn) (writeCount int) {
	for index := range conns {
		writeCount += int(conns[index].writeCount.Load())
	}
	return writeCount
}
