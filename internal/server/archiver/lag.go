package archiver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval"
)

const (
	minMaxLag = 10 * time.Second
	// maxSampleCount bounds the memory of a long lag, which is then measured more coarsely.
	maxSampleCount = 1024
)

// headSample is a head that a storage quorum reported.
type headSample struct {
	height  uint64
	takenAt time.Time
}

// lagMeter measures for how long blocks have waited. Every fault raises that one figure: slow or failing copies,
// a hung write, and servers that do not answer, because then no sample is taken.
type lagMeter struct {
	mutex sync.Mutex
	head  uint64
	// samples are ascending, and later than coveredAt.
	samples []headSample
	// coveredAt is the time of the newest sample up to whose height no block waits.
	coveredAt time.Time
}

func (m *lagMeter) addSample(sample headSample) {
	m.discardHeadsAbove(sample.height)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == maxSampleCount {
		m.samples = m.samples[:maxSampleCount-1]
	}
	m.head, m.samples = sample.height, append(m.samples, sample)
}

func (m *lagMeter) discardHeadsAbove(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.head = min(m.head, height)
	m.samples = slices.DeleteFunc(m.samples, func(sample headSample) bool { return sample.height > height })
}

func (m *lagMeter) getHead() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.head
}

func (m *lagMeter) getLag(lowestWaitingHeight uint64) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.samples) > 0 && m.samples[0].height < lowestWaitingHeight {
		m.coveredAt, m.samples = m.samples[0].takenAt, m.samples[1:]
	}
	return time.Since(m.coveredAt)
}

// getMaxLag returns the lag from which errors are reported.
func (a *Archiver) getMaxLag() time.Duration { return a.scaleRetention(4, minMaxLag, 5*time.Minute) }

func (a *Archiver) monitorLag(ctx context.Context) {
	const samplesPerMaxLag = 4
	timing.RunPeriodically(ctx, a.getMaxLag()/samplesPerMaxLag, func() {
		start := time.Now()
		latest, err := a.findLatest(ctx)
		if err == nil {
			a.lag.addSample(headSample{latest.ReportedHead, start})
			err = fmt.Errorf("the head is %d", latest.ReportedHead)
		}
		height := a.tracker.getLowestWaitingHeight()
		if lag := a.lag.getLag(height); lag > a.getMaxLag() && ctx.Err() == nil {
			a.Reporter.ReportError(fmt.Errorf("%w by %v at height %d: %w", errLagging, lag.Round(time.Second), height, err))
		}
	})
}

// findLatest asks a storage quorum, because a server that is cut off with the gateway answers polls too.
func (a *Archiver) findLatest(ctx context.Context) (retrieval.Latest, error) {
	ctx, cancel := context.WithTimeout(ctx, minMaxLag/2)
	defer cancel()
	return a.Fetcher.FindLatest(ctx)
}
