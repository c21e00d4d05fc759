package forwarding

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// maxQueuedSize is the part of the window that may wait in front of the uplink: 134 ms at 1 Gbit/s.
	maxQueuedSize = 16 << 20
	// echoSpacing is the number of bytes between two echo requests.
	echoSpacing = maxQueuedSize / 8
	// A window closes only with minPendingEchoCount unanswered requests, so that a few silent peers cannot close it.
	minPendingEchoCount = 6
	maxEchoCount        = 256
	// echoTimeout without a reply counts all sent bytes as delivered.
	echoTimeout = time.Second
	// minRateSampleSize is the least number of undelivered bytes ahead of an echo request that measures the rate.
	minRateSampleSize = 2 * echoSpacing
	// sampleCount is the number of samples of which the best counts. A peer can make its own samples worse, but no others.
	sampleCount = 8
)

// echo is an unanswered request.
type echo struct {
	peer roster.NodeID
	// sequence is window.sentBytes after the request, and precedingSize the undelivered bytes before it.
	sequence, precedingSize uint64
	sendTime                time.Time
}

// window limits the rows that all links together have in socket buffers and in transit. The links share
// one uplink, so any peer's reply to an echo request acknowledges all rows sent before it, to any peer.
// It reads no clock and sends nothing. See journal/forwarding.md.
type window struct {
	sentBytes, deliveredBytes uint64
	// lastProgress is when deliveredBytes last advanced, or when sending resumed.
	lastProgress         time.Time
	lastRoundTripRequest time.Time
	lastSequence         uint64
	echoes               []echo // oldest first

	roundTrips []time.Duration // of the requests that no rows preceded
	rates      []uint64        // in bytes per second
}

// resume is called before rows are sent. It reports whether an echo request should precede them, to measure the round trip.
func (w *window) resume(now time.Time) bool {
	hasExpired := !now.Before(w.getDeadline())
	if !hasExpired && w.deliveredBytes < w.lastSequence {
		return false
	}
	w.lastProgress = now
	if !hasExpired && now.Sub(w.lastRoundTripRequest) < echoTimeout {
		return false
	}
	w.deliveredBytes, w.lastRoundTripRequest = w.sentBytes, now
	return true
}

func (w *window) getDeadline() time.Time { return w.lastProgress.Add(echoTimeout) }

func (w *window) isOpen() bool {
	size := uint64(maxQueuedSize)
	if len(w.roundTrips) > 0 {
		size += uint64(float64(w.getRate()) * slices.Min(w.roundTrips).Seconds())
	}
	index := len(w.echoes) - minPendingEchoCount
	return w.sentBytes-w.deliveredBytes < size || index < 0 || w.echoes[index].sequence <= w.deliveredBytes
}

// isEchoDue reports whether an echo request should follow the next size bytes.
func (w *window) isEchoDue(size int) bool {
	return w.sentBytes+uint64(size)-w.lastSequence >= echoSpacing
}

// addEcho returns the sequence of a request to peer. The request counts as one byte, so sequences are distinct and not 0.
func (w *window) addEcho(peer roster.NodeID, now time.Time) uint64 {
	precedingSize := w.sentBytes - w.deliveredBytes
	w.sentBytes++
	w.lastSequence = w.sentBytes
	w.echoes = appendLatest(w.echoes, echo{peer: peer, sequence: w.sentBytes, precedingSize: precedingSize, sendTime: now}, maxEchoCount)
	return w.sentBytes
}

// addReply ignores a reply that matches no request to peer.
func (w *window) addReply(peer roster.NodeID, sequence uint64, now time.Time) {
	index := slices.IndexFunc(w.echoes, func(e echo) bool { return e.peer == peer && e.sequence == sequence })
	if index < 0 {
		return
	}
	switch elapsed, size := now.Sub(w.echoes[index].sendTime), w.echoes[index].precedingSize; {
	case size == 0:
		w.roundTrips = appendLatest(w.roundTrips, elapsed, sampleCount)
	case size >= minRateSampleSize:
		w.rates = appendLatest(w.rates, uint64(float64(size)/max(elapsed, time.Millisecond).Seconds()), sampleCount)
	}
	w.echoes = slices.Delete(w.echoes, index, index+1)
	if sequence > w.deliveredBytes {
		w.deliveredBytes, w.lastProgress = sequence, now
	}
}

// getRate returns the uplink's rate in bytes per second, or 0 if it is unknown.
func (w *window) getRate() uint64 {
	if len(w.rates) < sampleCount {
		return 0
	}
	return slices.Max(w.rates)
}

// appendLatest appends value, and keeps the last maxCount values.
func appendLatest[Value any](values []Value, value Value, maxCount int) []Value {
	return append(values[max(0, len(values)+1-maxCount):], value)
}
