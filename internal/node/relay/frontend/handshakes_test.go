package frontend

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/netsource"
)

// countTurns returns the number of handshakes among results that have been admitted, and of those that were refused.
func countTurns(results []<-chan bool) (admittedCount, refusedCount int) {
	synctest.Wait()
	for _, result := range results {
		select {
		case isAdmitted := <-result:
			if isAdmitted {
				admittedCount++
			} else {
				refusedCount++
			}
		default:
		}
	}
	return admittedCount, refusedCount
}

func enqueueHandshakes(queue *handshakeQueue, address string, isStandby bool, count int) (results []<-chan bool) {
	for range count {
		results = append(results, queue.enqueue(netsource.Parse(address), isStandby))
	}
	return results
}

func TestFirstConnectionsGetThreeQuartersOfTheHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueue(1)
		standbys, firsts := enqueueHandshakes(queue, "192.0.2.1:1", true, 1000), enqueueHandshakes(queue, "192.0.2.1:1", false, 1000)
		time.Sleep(399 * handshakeInterval)
		standbyCount, _ := countTurns(standbys)
		if firstCount, _ := countTurns(firsts); firstCount != 300 || standbyCount != 100 {
			t.Errorf("%d first connections and %d standbys in 400 intervals, expected 300 and 100", firstCount, standbyCount)
		}
		time.Sleep(maxHandshakeWait - 398*handshakeInterval)
		admittedCount, refusedCount := countTurns(slices.Concat(firsts, standbys))
		if expected := maxWaitingHandshakeCount - 400; admittedCount != expected || refusedCount != 1600-expected {
			t.Errorf("%d more were admitted and %d refused, expected %d and all others", admittedCount, refusedCount, expected)
		}
		time.Sleep(time.Second)
	})
}

func TestHandshakeFloodOfOneAddressDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHandshakeQueue(1)
		if _, refusedCount := countTurns(enqueueHandshakes(queue, "192.0.2.1:1", false, 2*maxWaitingHandshakeCount)); refusedCount != maxWaitingHandshakeCount-1 {
			t.Errorf("%d handshakes were refused at once, expected all beyond the queue's length", refusedCount)
		}
		start := time.Now()
		if retryDelay := queue.waitForTurn("192.0.2.2:1", false); retryDelay != 0 || time.Since(start) > 2*handshakeInterval {
			t.Errorf("retry delay %v after %v, expected a turn within two intervals", retryDelay, time.Since(start))
		}
		time.Sleep(2 * maxHandshakeWait)
	})
}
