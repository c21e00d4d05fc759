package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// noticeConn records when each fraud notice was written.
type noticeConn struct {
	lightlink.Conn
	writeCount  int
	noticeTimes []time.Time
}

func (c *noticeConn) Write(data []byte) error {
	c.writeCount++
	return lightproto.Decode(data, func(lightproto.Message) error {
		c.noticeTimes = append(c.noticeTimes, time.Now())
		return nil
	})
}

func TestSeriesOfFraudsSharesTheWritesToManyStandbys(t *testing.T) {
	const fraudCount = 16
	for _, test := range []struct {
		standbyCount, maxMeanWriteCount int
		maxDelay                        time.Duration
	}{{1000, fraudCount, time.Second}, {8600, 7, 4 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			f, limit := &Frontend{clients: newClientTable(nil, nil), sessionContext: t.Context()}, outbox.NewLimit(nil)
			conns := make([]noticeConn, test.standbyCount)
			for index := range conns {
				f.clients.add(&client{outbox: outbox.New(&conns[index], limit)})
			}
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
			writeCount := 0
			for _, conn := range conns {
				writeCount += conn.writeCount
				for index, broadcastTime := range broadcastTimes {
					if index >= len(conn.noticeTimes) || conn.noticeTimes[index].Sub(broadcastTime) > test.maxDelay {
						t.Fatalf("%d standbys: notice %d was not written within %v", test.standbyCount, index, test.maxDelay)
					}
				}
			}
			if writeCount > test.maxMeanWriteCount*test.standbyCount {
				t.Errorf("%d writes to %d standbys, expected at most %d each", writeCount, test.standbyCount, test.maxMeanWriteCount)
			}
		})
	}
}

func TestIsolatedFraudReachesManyStandbysBeforeTheNextBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const standbyCount, maxDelay = 8600, 2200 * time.Millisecond
		f, limit := &Frontend{clients: newClientTable(nil, nil), sessionContext: t.Context()}, outbox.NewLimit(nil)
		conns := make([]noticeConn, standbyCount)
		for index := range conns {
			f.clients.add(&client{outbox: outbox.New(&conns[index], limit)})
		}
		f.Broadcast(&lightproto.FraudNotice{Height: 1, ProofSize: 1})
		time.Sleep(maxDelay)
		synctest.Wait()
		for index := range conns {
			if conns[index].writeCount != 1 {
				t.Errorf("standby %d has had %d writes after %v, expected 1", index, conns[index].writeCount, maxDelay)
				break
			}
		}
		time.Sleep(time.Minute)
	})
}
