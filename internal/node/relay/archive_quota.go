package relay

import (
	"math/bits"
	"time"

	"golang.org/x/time/rate"
)

const (
	// networkFetchRate is the bytes per second that all exits together fetch without caching them. In a small roster,
	// whose few exits often lack a class, that lets a light node catch up on 900 blocks of 8 MiB in 30 s.
	networkFetchRate = 512 << 20
	// exitFetchBurst lets one middle ask for one class of 32 blocks of 32 MiB without a delay.
	exitFetchBurst = 640 << 20
	// shardFetchOverhead is the cost of one request to a storage node, in bytes.
	shardFetchOverhead = 16 << 10
	// maxFetchDelay leaves time for the fetch before the middle ends the reply.
	maxFetchDelay = fetchTimeout / 2
)

// fetchQuota limits the bytes that an exit fetches, in total and to half of that for each middle.
type fetchQuota struct {
	total   *rate.Limiter
	middles []*rate.Limiter // By middle index.
}

func newFetchQuota(relayCount, bytesPerSecond, burstSize int) fetchQuota {
	quota := fetchQuota{total: rate.NewLimiter(rate.Limit(bytesPerSecond), burstSize)}
	for range relayCount {
		quota.middles = append(quota.middles, rate.NewLimiter(rate.Limit(bytesPerSecond)/2, burstSize/2))
	}
	return quota
}

// reserveBytes returns the time until size bytes may be fetched. If that exceeds
// maxFetchDelay, it reserves nothing and returns maxFetchDelay and false.
func (q fetchQuota) reserveBytes(middleIndex, size int) (delay time.Duration, isReserved bool) {
	now := time.Now()
	total, middle := q.total.ReserveN(now, size), q.middles[middleIndex].ReserveN(now, size)
	if delay = max(total.DelayFrom(now), middle.DelayFrom(now)); delay <= maxFetchDelay {
		return delay, true
	}
	total.CancelAt(now)
	middle.CancelAt(now)
	return maxFetchDelay, false
}

// admitFetch charges the middle of job for the shards that no earlier job of block needs. Assigned shards are free,
// because each is fetched once. A job for a recent block is only delayed, because its circuits also cover new blocks.
func (a *archive) admitFetch(block *blockJobs, job replyJob) (delay time.Duration, isAdmitted bool) {
	shardCount := bits.OnesCount32(getShardMask(job) &^ block.shardMask &^ buildShardMask(a.assignedShards))
	if shardCount == 0 {
		return 0, true
	}
	geometry := block.header.Commitment.Geometry()
	size := shardCount * (geometry.ShardSize() + geometry.RootListSize() + shardFetchOverhead)
	delay, isReserved := a.fetchQuota.reserveBytes(job.middleIndex, size)
	return delay, isReserved || isRecent(block.header.Height, a.getHead())
}
