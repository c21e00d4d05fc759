package report

import (
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// CatchUpWindow is the time in which a returning light node should clear its
// backlog. A session that the scenario ends sooner is measured only for the
// newest block.
const CatchUpWindow = 30 * time.Second

// CatchUp holds the times from a light node's return to its verdict on the
// newest block of its backlog, and on all of them.
type CatchUp struct {
	Newest           Distribution `json:"newest"`
	All              Distribution `json:"all"`
	MaxBacklogBlocks int          `json:"max_backlog_blocks"`
}

// IsRetained reports whether servers with the given retention (zero is
// unlimited) hold the block for long enough after at to answer for it.
func (o *Observation) IsRetained(at history.Time, retention time.Duration) bool {
	return retention == 0 || at.Add(min(CatchUpWindow, retention/2)) <= o.Scheduled.Add(retention)
}

func measureCatchUp(observations []*Observation, lights []*Light, retention time.Duration) CatchUp {
	var newest, all []Milliseconds
	maxBacklog := 0
	for _, light := range lights {
		for index := 1; index < len(light.Sessions); index++ {
			session := light.Sessions[index]
			backlog := measureBacklog(observations, light, session.Start, retention)
			if backlog.blockCount == 0 {
				continue
			}
			if session.Covers(session.Start, OnlineWindow) {
				newest = append(newest, backlog.newest)
			}
			if session.Covers(session.Start, CatchUpWindow) {
				all, maxBacklog = append(all, backlog.all), max(maxBacklog, backlog.blockCount)
			}
		}
	}
	return CatchUp{Newest: computeDistribution(newest), All: computeDistribution(all), MaxBacklogBlocks: maxBacklog}
}

type backlogTimes struct {
	blockCount  int
	newest, all Milliseconds
}

// measureBacklog covers the blocks since light's first start whose outcome was
// known to the network, but not to light, when it returned.
func measureBacklog(observations []*Observation, light *Light, returned history.Time, retention time.Duration) backlogTimes {
	var backlog backlogTimes
	var newestHeight uint64
	for _, observation := range observations {
		expected := observation.GetExpectedStatus()
		decided := getEarliest(observation.FirstAvailable, observation.FirstRejected)
		if observation.Expected == history.ExpectAvailable {
			decided = getEarliest(decided, observation.Certified)
		}
		if expected == history.StatusUnknown || decided == 0 || decided > returned ||
			observation.Scheduled < light.Sessions[0].Start || !observation.IsRetained(returned, retention) {
			continue
		}
		latency := observation.GetVerdict(light).GetLatency(expected, returned)
		if latency == 0 {
			continue
		}
		backlog.blockCount++
		backlog.all = max(backlog.all, latency)
		if observation.Height >= newestHeight {
			newestHeight, backlog.newest = observation.Height, latency
		}
	}
	return backlog
}
