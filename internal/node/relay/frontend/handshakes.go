package frontend

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/netsource"
)

const (
	// handshakeInterval separates the handshakes of one core, which then take about a fifth of it. A late
	// interval is not made up for, so the rate falls by itself while live blocks need the CPU.
	handshakeInterval = 4 * time.Millisecond
	// maxHandshakeWait is well within a light node's dial timeout.
	maxHandshakeWait = 5 * time.Second
	// While both kinds wait, one handshake in standbyTurnPeriod is a standby's.
	standbyTurnPeriod = 4
	// maxWaitingHandshakeCount is what one core serves within maxHandshakeWait. A full queue
	// takes as many again from addresses that have nothing in it, so a flood displaces no one.
	maxWaitingHandshakeCount = int(maxHandshakeWait / handshakeInterval)
)

// handshakeQueue paces handshakes. A waiting one costs no CPU time and no packet,
// and holds up its node's further dials. It has a goroutine only while it is in use.
type handshakeQueue struct {
	coreCount int

	mutex            sync.Mutex
	firsts, standbys sourceQueue
	turnCount        int
	// freeTurnCount is the number of handshakes that may still start in this interval.
	freeTurnCount int
	isRunning     bool
}

type waitingHandshake struct {
	// isAdmitted receives the result, once.
	isAdmitted chan bool
	expiresAt  time.Time
}

// sourceQueue serves remote addresses in turn, and each one's handshakes in order.
type sourceQueue struct {
	sources  []netsource.Source
	bySource map[netsource.Source][]waitingHandshake
	length   int
}

func newHandshakeQueue(coreCount int) *handshakeQueue {
	q := &handshakeQueue{coreCount: coreCount, freeTurnCount: coreCount}
	q.firsts.bySource, q.standbys.bySource = map[netsource.Source][]waitingHandshake{}, map[netsource.Source][]waitingHandshake{}
	return q
}

// waitForTurn implements lightlink.HandlerOptions.WaitForTurn.
func (q *handshakeQueue) waitForTurn(remoteAddress string, isStandby bool) (retryDelay time.Duration) {
	if <-q.enqueue(netsource.Parse(remoteAddress), isStandby) {
		return 0
	}
	return maxHandshakeWait + rand.N(2*maxHandshakeWait)
}

func (q *handshakeQueue) enqueue(source netsource.Source, isStandby bool) <-chan bool {
	waiting := waitingHandshake{make(chan bool, 1), time.Now().Add(maxHandshakeWait)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue, maxLength := &q.firsts, maxWaitingHandshakeCount*q.coreCount
	if isStandby {
		queue = &q.standbys
	}
	if len(queue.bySource[source]) == 0 {
		maxLength *= 2
	}
	if queue.length >= maxLength {
		waiting.isAdmitted <- false
		return waiting.isAdmitted
	}
	queue.push(source, waiting)
	if q.admitWaiting(); !q.isRunning {
		q.isRunning = true
		go q.run()
	}
	return waiting.isAdmitted
}

func (q *handshakeQueue) run() {
	for isRunning := true; isRunning; {
		time.Sleep(handshakeInterval)
		q.mutex.Lock()
		q.freeTurnCount = q.coreCount
		q.admitWaiting()
		q.isRunning = q.freeTurnCount < q.coreCount
		isRunning = q.isRunning
		q.mutex.Unlock()
	}
}

func (q *handshakeQueue) admitWaiting() {
	for now := time.Now(); q.freeTurnCount > 0 && q.firsts.length+q.standbys.length > 0; {
		queue := &q.firsts
		if q.firsts.length == 0 || (q.standbys.length > 0 && q.turnCount%standbyTurnPeriod == 0) {
			queue = &q.standbys
		}
		next := queue.pop()
		isAdmitted := now.Before(next.expiresAt)
		if next.isAdmitted <- isAdmitted; isAdmitted {
			q.freeTurnCount--
			q.turnCount++
		}
	}
}

func (q *sourceQueue) push(source netsource.Source, waiting waitingHandshake) {
	if len(q.bySource[source]) == 0 {
		q.sources = append(q.sources, source)
	}
	q.bySource[source] = append(q.bySource[source], waiting)
	q.length++
}

// pop requires a queue that is not empty.
func (q *sourceQueue) pop() waitingHandshake {
	source := q.sources[0]
	waiting := q.bySource[source]
	q.sources, q.length = q.sources[1:], q.length-1
	if len(waiting) == 1 {
		delete(q.bySource, source)
	} else {
		q.bySource[source], q.sources = waiting[1:], append(q.sources, source)
	}
	return waiting[0]
}
