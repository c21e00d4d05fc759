package admission

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blocklimit"
)

const (
	// maxMissedProofCount leaves half of Controller.decidedTokens to other headers.
	maxMissedProofCount = blocklimit.HeaderBurst / 2
	// downtimeCreditLifetime after a start covers the first four repetitions of the peers' notices.
	downtimeCreditLifetime = 30 * time.Second
)

// downtimeCredit lets a restarted relay take at once the fraud proofs that the rate limits
// would have admitted while it was down. Its zero value admits none. Callers serialize its use.
type downtimeCredit struct {
	remaining time.Duration
	expiry    time.Time
}

func newDowntimeCredit(network *roster.Network, downtime time.Duration) downtimeCredit {
	return downtimeCredit{remaining: min(downtime, maxMissedProofCount*network.MinBlockInterval), expiry: time.Now().Add(downtimeCreditLifetime)}
}

// admitProof charges the time in which the rate limits admit proofSize bytes, if that much remains.
func (c *downtimeCredit) admitProof(network *roster.Network, proofSize int) bool {
	cost := max(network.MinBlockInterval, time.Duration(float64(proofSize)/float64(network.MaxBytesPerSecond)*float64(time.Second)))
	if cost > c.remaining || !time.Now().Before(c.expiry) {
		return false
	}
	c.remaining -= cost
	return true
}

// admitFraudProof applies the rate limits to a received proof. It requires a.mutex.
// The credit comes first, so that missed proofs leave the decoding tokens to new blocks.
func (a *Controller) admitFraudProof(c Candidate) bool {
	return !c.FromProducer && a.downtimeCredit.admitProof(a.network, len(c.FraudProof)) || a.Blocks.AdmitBlock(c.Record.Header, len(c.FraudProof))
}
