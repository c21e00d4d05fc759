package pacing

import "time"

const (
	// wideAreaRate is the first rate if most peers are far away, where a loss costs most: the payload of 1 Gbit/s.
	wideAreaRate = 118e6

	// A round has congestion if more than maxLossFraction of its packets were lost.
	maxLossFraction = 0.01
	// minRoundSize is the least number of acknowledged bytes from which a round's losses count.
	minRoundSize = 4 << 20
	// A round tests the rate if writes have waited for at least minWaitDuration.
	minWaitDuration = 100 * time.Millisecond

	decreaseFactor, increaseFactor = 0.85, 1.1
	// Before the first congestion the increase grows after slowIncreaseCount rounds, which finds 10 Gbit/s in nine.
	slowIncreaseCount = 3
	// probeStep is added to the factor of the increase with each round since the last congestion.
	probeStep = 0.0003
	// minRateFraction of the highest delivery rate is the least rate, so peers that feign losses achieve little.
	minRateFraction = 0.75
	// Losses below heavyLossFraction, at a rate that the uplink has carried without any, are probably at the receivers.
	// They leave provenRateFraction of that rate.
	heavyLossFraction, provenRateFraction = 0.1, 0.97
	// maxHeavyLossCount heavy losses refute that rate, unless it holds in between. After fewer, the rate returns to it.
	maxHeavyLossCount = 5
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
	// rate is in bytes per second. 0 means unlimited.
	rate     float64
	peakRate float64
	// provenRate is the highest rate without losses. It is at most wideAreaRate, because a short burst passes at any rate.
	provenRate     float64
	heavyLossCount int
	// previousRate is the rate before the latest increase.
	previousRate float64
	// congestedRate is the last rate without losses before the latest congestion, or 0. clearCount rounds have tested the rate since.
	congestedRate float64
	clearCount    int
	// Until the first widespread loss, others do not lower the rate below wideAreaRate.
	hadWidespreadLoss bool
}

func (c *controller) addRound(r round) {
	c.peakRate = max(c.peakRate, r.deliveryRate)
	isCongested := r.ackedBytes >= minRoundSize && float64(r.lostPackets) > maxLossFraction*float64(r.sentPackets)
	isUntested := c.previousRate == 0 && !c.hadWidespreadLoss
	c.hadWidespreadLoss = c.hadWidespreadLoss || isCongested && r.isLossWidespread
	switch {
	case isCongested && r.isLossWidespread && isUntested && (c.rate == 0 || c.rate > 2*c.peakRate):
		c.rate, c.congestedRate = c.peakRate, 0
	case isCongested && c.rate > 0:
		c.decreaseRate(r)
	case r.waitDuration >= minWaitDuration:
		c.clearCount++
		if c.rate >= provenRateFraction*provenRateFraction*c.provenRate {
			c.provenRate, c.heavyLossCount = max(c.provenRate, min(c.rate, wideAreaRate)), 0
		}
		c.previousRate, c.rate = c.rate, c.rate*c.getIncreaseFactor()
	}
}

// getSustainedRate bounds the rate by what the uplink has delivered. The rate itself holds only for bursts
// as short as those that tested it, whose excess the bottleneck's queue absorbed.
func (c *controller) getSustainedRate() float64 { return min(c.rate, max(c.peakRate, wideAreaRate)) }

func (c *controller) decreaseRate(r round) {
	lossyRate := c.rate
	if c.clearCount > 0 {
		c.rate = c.previousRate
	}
	if c.clearCount > 0 || c.congestedRate == 0 {
		c.congestedRate = c.rate
	}
	if r.isLossWidespread {
		c.peakRate *= peakDecayFactor
	}
	minRate := minRateFraction * c.peakRate
	if r.isLossWidespread && float64(r.lostPackets) > heavyLossFraction*float64(r.sentPackets) && lossyRate <= c.provenRate {
		if c.heavyLossCount++; c.heavyLossCount >= maxHeavyLossCount {
			c.provenRate, c.heavyLossCount = 0, 0
		}
	} else {
		minRate = max(minRate, provenRateFraction*c.provenRate)
	}
	if !c.hadWidespreadLoss {
		minRate = max(minRate, wideAreaRate)
	}
	c.rate, c.clearCount = max(c.rate*decreaseFactor, min(c.rate, minRate)), 0
}

// getIncreaseFactor is small near congestedRate.
func (c *controller) getIncreaseFactor() float64 {
	switch {
	case c.congestedRate == 0 && c.hadWidespreadLoss:
		return increaseFactor
	case c.congestedRate == 0:
		return 1 + (increaseFactor-1)*float64(max(1, c.clearCount+1-slowIncreaseCount))
	}
	targetRate := max(c.congestedRate*decreaseFactor, provenRateFraction*c.provenRate)
	return min(increaseFactor, max(targetRate/c.rate, 1+probeStep*float64(c.clearCount)))
}
