package liveness

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// failoverLoad times the share of the relays that have just failed is added to the peak load.
const failoverLoad = 3 * relayproto.FullLoad

// maxFailoverSpread after the first relay of a Failover, a further one starts another.
const maxFailoverSpread = 4 * time.Second

// Failover describes the work that the relays which failed together leave to the others. Its zero value is no work.
type Failover struct {
	StartedAt time.Time
	// LastHeight was the highest pushed block then.
	LastHeight uint64
	// LostBlocks adds up, over the failed relays, each one's share of the roster times the blocks that were pushed during its silence.
	LostBlocks float64
}

// GetFailover returns the most recent Failover.
func (m *Monitor) GetFailover() Failover { return m.GetTable().failover }

// addFailover anticipates the work for a failed peer's circuits. The measured load would show it only after the slower relays have been excluded for it.
func (m *Monitor) addFailover(failed *peerState) {
	if failed.incarnation == 0 || failed.isSilent {
		return
	}
	m.decayingLoad = min(m.decayingLoad+failoverLoad/float64(len(m.relays)), relayproto.FullLoad)
	if !failed.isUp() || failed.heardHeight == 0 {
		return
	}
	if time.Since(m.failover.StartedAt) > maxFailoverSpread {
		m.failover = Failover{StartedAt: time.Now(), LastHeight: m.period.height}
	}
	m.failover.LostBlocks += float64(m.period.height-failed.heardHeight) / float64(len(m.relays))
}
