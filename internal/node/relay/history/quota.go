package history

import (
	"math/bits"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

const (
	// ShardFetchOverhead is the cost of one request to a storage node, in bytes.
	ShardFetchOverhead = 16 << 10
	// oldLinkRate is a fifth of a link of 1 Gbit/s.
	oldLinkRate = 24 << 20
	// maxFetchDelay leaves time for the fetch before the middle ends the reply.
	maxFetchDelay = FetchTimeout / 2
)

// FetchLimit bounds the bytes that an exit fetches without caching them. Each middle may cause half of them.
type FetchLimit struct {
	BytesPerSecond, BurstSize int
	// LinkRate is the bytes per second of each relay's link that the replies for old heights may take. It also paces a burst of their fetches.
	LinkRate int
}

// GetDefaultFetchLimit returns the limit of one of relayCount relays.
func GetDefaultFetchLimit(relayCount int) FetchLimit {
	return FetchLimit{BytesPerSecond: budget.NetworkFetchRate / relayCount, BurstSize: budget.ExitFetchBurst, LinkRate: oldLinkRate}
}

type fetchQuota struct {
	total   *rate.Limiter
	middles []*rate.Limiter // By middle index.
}

func newFetchQuota(relayCount int, limit FetchLimit) fetchQuota {
	quota := fetchQuota{total: rate.NewLimiter(rate.Limit(limit.BytesPerSecond), limit.BurstSize)}
	for range relayCount {
		quota.middles = append(quota.middles, rate.NewLimiter(rate.Limit(limit.BytesPerSecond)/2, limit.BurstSize/2))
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
func (s *Server) admitFetch(block *blockJobs, job Job) (delay time.Duration, isAdmitted bool) {
	shardCount := bits.OnesCount32(job.getShardMask() &^ block.shardMask &^ buildShardMask(s.assignedShards))
	if shardCount == 0 {
		return 0, true
	}
	geometry := block.header.Commitment.Geometry()
	size := shardCount * (geometry.ShardSize() + geometry.RootListSize() + ShardFetchOverhead)
	delay, isReserved := s.fetchQuota.reserveBytes(job.MiddleIndex, size)
	return delay, isReserved || s.IsRecent(block.header.Height)
}
