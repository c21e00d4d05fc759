package pacing

import "time"

const (
	// A round has congestion if more than maxLossFraction of its packets were lost.
	maxLossFraction = 0.01
	// minRoundSize is the least number of acknowledged bytes from which a round's losses count.
	minRoundSize = 4 << 20
	// A round tests the rate if writes have waited for at least minWaitDuration.
	minWaitDuration = 100 * time.Millisecond

	decreaseFactor, increaseFactor = 0.85, 1.1
	// probeStep is added to the factor of the increase with each round since the last congestion.
	probeStep = 0.0003
	// minRateFraction of the highest delivery rate is the least rate, so peers that feign losses achieve little.
	minRateFraction = 0.75
	// peakDecayFactor lowers that highest rate with each congestion of many links, because the uplink may have become slower.
	peakDecayFactor = 0.98
)

// round describes about a second of writes.
type round struct {
	ackedBytes               uint64
	sentPackets, lostPackets int64
	// isLossWidespread means that more links have lost packets than faulty members can have.
	isLossWidespread bool
	// deliveryRate is the highest one within the round, in bytes per second.
	deliveryRate float64
	waitDuration time.Duration
}

// controller derives the rate from the rounds. It reads no clock. See journal/pacing.md.
type controller struct {
	// rate is in bytes per second. It is 0, which means unlimited, until the first widespread congestion.
	rate     float64
	peakRate float64
	// congestedRate is the rate at which the latest congestion began, or 0. clearCount rounds have tested the rate since it ended.
	congestedRate float64
	clearCount    int
}

func (c *controller) addRound(r round) {
	c.peakRate = max(c.peakRate, r.deliveryRate)
	isCongested := r.ackedBytes >= minRoundSize && float64(r.lostPackets) > maxLossFraction*float64(r.sentPackets)
	switch {
	case c.rate == 0:
		if isCongested && r.isLossWidespread {
			c.rate = c.peakRate
		}
	case isCongested:
		if c.clearCount > 0 || c.congestedRate == 0 {
			c.congestedRate = c.rate
		}
		if r.isLossWidespread {
			c.peakRate *= peakDecayFactor
		}
		c.rate, c.clearCount = max(c.rate*decreaseFactor, min(c.rate, minRateFraction*c.peakRate)), 0
	case r.waitDuration >= minWaitDuration:
		c.clearCount++
		recovered := c.rate * increaseFactor
		if c.congestedRate > 0 {
			recovered = min(recovered, c.congestedRate*decreaseFactor)
		}
		c.rate = max(recovered, c.rate*min(increaseFactor, 1+probeStep*float64(c.clearCount)))
	}
}
