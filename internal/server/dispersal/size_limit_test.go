package dispersal

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestMaxBlockSizeAppliesOnlyToNewBlocks(t *testing.T) {
	lowerLimit := func(network *roster.Network) { network.MaxBlockSize = smallBlockLength }
	runConfiguredCluster(t, 6, lowerLimit, func(t *testing.T, c *cluster) {
		newRecord := func(height uint64) ledger.Record { return ledger.Record{Header: c.signHeader(height, 0)} }
		for _, test := range []struct {
			name      string
			candidate admission.Candidate
			isRefused bool
		}{
			{"from the producer without a head", admission.Candidate{Record: newRecord(1), Origin: admission.OriginData, FromProducer: true}, true},
			{"offered without a head", admission.Candidate{Record: newRecord(2), Origin: admission.OriginLocal}, false},
			{"certified", admission.Candidate{Record: c.certifyHeader(c.signHeader(4, 0)), Origin: admission.OriginSync}, false},
			{"offered below the head", admission.Candidate{Record: newRecord(3), Origin: admission.OriginLocal}, false},
			{"from the producer at a skipped height", admission.Candidate{Record: newRecord(1), Origin: admission.OriginData, FromProducer: true}, true},
			{"forwarded above the head", admission.Candidate{Record: newRecord(5), Origin: admission.OriginData}, true},
		} {
			_, _, err := c.nodes[0].admission.Admit(test.candidate)
			if isRefused := errors.As(err, new(*admission.RefusalError)); isRefused != test.isRefused || !isRefused && err != nil {
				t.Errorf("%s: error is %v, expected refusal %t", test.name, err, test.isRefused)
			}
		}
	})
}

func TestBlockAboveALoweredBurstSizeIsAdmittedAndCharged(t *testing.T) {
	const blockLength = 10_000
	lowerLimit := func(network *roster.Network) { network.MaxBytesPerSecond, network.BurstSize = 1000, 1000 }
	runConfiguredCluster(t, 6, lowerLimit, func(t *testing.T, c *cluster) {
		limiter, large, small := c.nodes[0].admission.Blocks, c.newBlock(1, blockLength).header, c.newBlock(2, 1).header
		if isAdmitted, _ := limiter.AdmitData(large); !isAdmitted || !limiter.AdmitBlock(large, blockLength) {
			t.Fatal("full buckets refused a block above burst_size")
		}
		limiter.ChargeHeader(small) // It is not paced, so it waits for the debt.
		time.Sleep(8 * time.Second)
		if limiter.AdmitBlock(small, 1) {
			t.Error("a block was admitted before max_bytes_per_second had paid for the previous one")
		}
		time.Sleep(2 * time.Second)
		if !limiter.AdmitBlock(small, 1) {
			t.Error("a block was refused after the debt was paid")
		}
	})
}

func TestDataAboveALoweredBurstSizeLeavesADebt(t *testing.T) {
	lowerLimit := func(network *roster.Network) { network.MaxBytesPerSecond, network.BurstSize = 1000, 1000 }
	runConfiguredCluster(t, 6, lowerLimit, func(t *testing.T, c *cluster) {
		limiter, large, small := c.nodes[0].admission.Blocks, c.newBlock(1, 10_000).header, c.newBlock(2, 1).header
		if isAdmitted, _ := limiter.AdmitData(large); !isAdmitted {
			t.Fatal("a full bucket refused data above burst_size")
		}
		limiter.ChargeHeader(small) // It is not paced, so it waits for the debt.
		time.Sleep(7 * time.Second)
		if isAdmitted, _ := limiter.AdmitData(small); isAdmitted {
			t.Error("data was admitted before max_bytes_per_second had paid for the previous block")
		}
		time.Sleep(time.Second)
		if isAdmitted, _ := limiter.AdmitData(small); !isAdmitted {
			t.Error("data was refused after the debt was paid")
		}
	})
}
