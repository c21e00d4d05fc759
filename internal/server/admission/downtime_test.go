package admission

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestDowntimeCreditKeepsTheSustainedRate(t *testing.T) {
	for name, test := range map[string]struct {
		downtime, uptime         time.Duration
		proofSize, expectedCount int
	}{
		"immediate restart": {downtime: time.Second, proofSize: 1},
		"clock set back":    {downtime: -time.Hour, proofSize: 1},
		"small proofs":      {downtime: 30 * time.Second, proofSize: 1, expectedCount: 10},
		"large proofs":      {downtime: 30 * time.Second, proofSize: 6000, expectedCount: 5},
		"empty ledger":      {downtime: math.MaxInt64, proofSize: 1, expectedCount: 32},
		"expired":           {downtime: time.Hour, uptime: 30 * time.Second, proofSize: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := &roster.Network{}
				network.MinBlockInterval, network.MaxBytesPerSecond = 3*time.Second, 1000
				credit, count := newDowntimeCredit(network, test.downtime), 0
				time.Sleep(test.uptime)
				for count < 100 && credit.admitProof(network, test.proofSize) {
					count++
				}
				if count != test.expectedCount {
					t.Errorf("%d proofs were admitted, expected %d", count, test.expectedCount)
				}
			})
		})
	}
}
