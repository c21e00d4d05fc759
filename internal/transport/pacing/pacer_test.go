package pacing

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	gigabit    = 125e6 // bytes per second
	packetSize = 64 << 10
	// The pacer monitors the first linkCount links, and not the next unmonitoredLinkCount.
	linkCount, unmonitoredLinkCount = 60, 60
)

// bottleneck is a queue of 80 ms that drops what exceeds it. Its links have round trips of 4 to 240 ms.
type bottleneck struct {
	Pacer
	rate float64
	// Each packet of the first feigningCount links is reported as lost once, and the first silentCount links acknowledge nothing.
	feigningCount, silentCount int

	linkMutex            sync.Mutex
	busyUntil            time.Time
	counters             [linkCount + unmonitoredLinkCount]Counters
	sentCount, dropCount int
	packets              sync.WaitGroup
}

func newBottleneck(rate float64) *bottleneck {
	b := &bottleneck{rate: rate}
	for index := range linkCount {
		b.AddSocket(Socket{Role: roster.RoleStorage, RoleSize: linkCount, ReadCounters: func() Counters {
			b.linkMutex.Lock()
			defer b.linkMutex.Unlock()
			return b.counters[index]
		}})
		b.counters[index].AckedBytes = 1
	}
	return b
}

func getRoundTrip(linkIndex int) time.Duration {
	return []time.Duration{4, 90, 240}[linkIndex%3] * time.Millisecond
}

// sendPacket returns once the packet is acknowledged.
func (b *bottleneck) sendPacket(index int) {
	roundTrip := getRoundTrip(index)
	b.linkMutex.Lock()
	defer b.linkMutex.Unlock()
	counters := &b.counters[index]
	if index < b.silentCount {
		counters.SentPackets, counters.LostPackets, counters.SinceLastAck = counters.SentPackets+5, counters.LostPackets+4, time.Minute
		return
	}
	for isLost := true; isLost; {
		queueDelay := max(0, time.Until(b.busyUntil))
		counters.SentPackets++
		b.sentCount++
		if isLost = queueDelay > 80*time.Millisecond; !isLost {
			b.busyUntil = time.Now().Add(queueDelay + time.Duration(packetSize/b.rate*float64(time.Second)))
		}
		b.linkMutex.Unlock()
		time.Sleep(roundTrip + queueDelay)
		b.linkMutex.Lock()
		if isLost {
			b.dropCount++
			counters.LostPackets++
		}
	}
	if counters.AckedBytes += packetSize; index < b.feigningCount {
		counters.LostPackets++
	}
}

// sendBurst sends size bytes, each packet after waitForTurn has returned, on the links that selectLink returns.
func (b *bottleneck) sendBurst(size int, waitForTurn func(size int), selectLink func(packetIndex int) int) {
	for index := range size / packetSize {
		b.packets.Go(func() {
			waitForTurn(packetSize)
			b.sendPacket(selectLink(index))
		})
	}
	b.packets.Wait()
}

// sendBursts sends 64 MiB every 2 s. It returns the mean time until a burst was acknowledged, and the fraction of dropped packets.
func (b *bottleneck) sendBursts(burstCount int) (meanTime time.Duration, lossFraction float64) {
	b.sentCount, b.dropCount = 0, 0
	for range burstCount {
		start := time.Now()
		for index := range 64 << 20 / packetSize {
			delay := b.Reserve(packetSize)
			b.packets.Go(func() {
				time.Sleep(delay)
				b.sendPacket(index % linkCount)
			})
		}
		b.packets.Wait()
		meanTime += time.Since(start) / time.Duration(burstCount)
		time.Sleep(max(time.Second, 2*time.Second-time.Since(start)))
	}
	return meanTime, float64(b.dropCount) / float64(b.sentCount)
}

func TestRateSettlesNearThatOfTheBottleneck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBottleneck(gigabit)
		unpacedTime, unpacedLoss := b.sendBursts(1)
		b.sendBursts(4)
		pacedTime, pacedLoss := b.sendBursts(40)
		t.Logf("%v with %.3f lost, and then %v with %.3f lost", unpacedTime, unpacedLoss, pacedTime, pacedLoss)
		if unpacedLoss < 0.3 || pacedLoss > 0.01 || pacedTime > unpacedTime*9/10 {
			t.Error("expected that pacing ends nearly all losses, and shortens the bursts by a tenth")
		}
		if rate := b.GetRate(); math.Abs(rate/gigabit-1) > 0.25 {
			t.Errorf("rate is %.0f, expected about %.0f", rate, gigabit)
		}

		b.rate = 4 * gigabit
		b.sendBursts(80)
		if rate := b.GetRate(); rate < 2*gigabit {
			t.Errorf("rate is %.0f after the bottleneck has grown to %.0f", rate, b.rate)
		}
		b.rate = gigabit
		b.sendBursts(30)
		if _, lossFraction := b.sendBursts(5); lossFraction > maxLossFraction*2 {
			t.Errorf("%.3f of the packets were lost after the bottleneck has shrunk", lossFraction)
		}
	})
}

func TestFirstBurstsToFarPeersLoseLittleAndFindAFasterOrSlowerLink(t *testing.T) {
	for name, test := range map[string]struct {
		rate                     float64
		warmUpCount              int
		maxLossFraction, minRate float64
	}{
		"1 Gbit/s":   {rate: gigabit, maxLossFraction: 0.02, minRate: 0.9 * gigabit},
		"10 Gbit/s":  {rate: 10 * gigabit, minRate: 4 * gigabit},
		"400 Mbit/s": {rate: 0.4 * gigabit, warmUpCount: 3, maxLossFraction: 0.02, minRate: 0.3 * gigabit},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBottleneck(test.rate)
				for index := range b.counters {
					b.counters[index].MinRoundTrip = getRoundTrip(index)
				}
				b.sendBursts(test.warmUpCount)
				if _, lossFraction := b.sendBursts(8); lossFraction > test.maxLossFraction || b.GetRate() < test.minRate {
					t.Errorf("%.3f of the packets were lost, and the rate is %.0f; expected %+v", lossFraction, b.GetRate(), test)
				}
			})
		})
	}
}

func TestNothingWaitsUnlessOverAThirdOfTheLinksLosePackets(t *testing.T) {
	for name, configure := range map[string]func(*bottleneck){
		"no loss":        func(*bottleneck) {},
		"feigning third": func(b *bottleneck) { b.feigningCount = linkCount / 3 },
		"silent half":    func(b *bottleneck) { b.silentCount = linkCount / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBottleneck(10 * gigabit)
				configure(b)
				if b.sendBursts(5); b.GetRate() != 0 {
					t.Errorf("rate is %.0f, expected no limit", b.GetRate())
				}
			})
		})
	}
}

func TestFeignedLossesLeaveMostOfTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBottleneck(gigabit)
		b.sendBursts(10)
		b.feigningCount = linkCount / 3
		if b.sendBursts(30); b.GetRate() < 0.7*gigabit {
			t.Errorf("rate is %.0f, expected at least 0.7 of %.0f", b.GetRate(), gigabit)
		}
	})
}

func TestFeignedLossesDoNotLowerTheFirstRateAmongFarPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBottleneck(gigabit)
		for index := range b.counters {
			b.counters[index].MinRoundTrip = getRoundTrip(index)
		}
		b.feigningCount = linkCount / 3
		if b.sendBursts(10); b.GetRate() != wideAreaRate {
			t.Errorf("rate is %.0f, expected %.0f", b.GetRate(), wideAreaRate)
		}
	})
}

// A relay's samples are bursts of 24 MB. Its fraud proofs are one of 161 MB, on the connections of light nodes.
func TestSustainedBurstOnUnmonitoredLinksLosesLittleAfterShortBurstsHaveRaisedTheRate(t *testing.T) {
	const shortBurstSize, sustainedBurstSize = 24e6, 161e6
	for _, shortBurstCount := range []int{4, 6, 12, 40} {
		synctest.Test(t, func(t *testing.T) {
			b := newBottleneck(gigabit)
			for index := range b.counters {
				b.counters[index].MinRoundTrip = getRoundTrip(index)
			}
			for range shortBurstCount {
				nextAt := time.Now().Add(time.Second)
				b.sendBurst(shortBurstSize, b.Wait, func(index int) int { return index % linkCount })
				time.Sleep(time.Until(nextAt))
			}
			b.sentCount, b.dropCount = 0, 0
			start, rate := time.Now(), b.GetRate()
			b.sendBurst(sustainedBurstSize, b.WaitSustained, func(index int) int { return linkCount + index%unmonitoredLinkCount })
			duration, lossFraction := time.Since(start), float64(b.dropCount)/float64(b.sentCount)
			t.Logf("after %d short bursts the rate is %.0f; the long one takes %v and loses %.3f", shortBurstCount, rate, duration, lossFraction)
			if rate < 1.1*gigabit || lossFraction > maxLossFraction || duration > 1700*time.Millisecond {
				t.Errorf("expected a rate above the bottleneck's, at most %v of loss, and at most 1.7 s", maxLossFraction)
			}
			time.Sleep(time.Second)
			if b.GetRate() > rate*increaseFactor*increaseFactor {
				t.Errorf("rate rose from %.0f to %.0f without a monitored write", rate, b.GetRate())
			}
		})
	}
}
