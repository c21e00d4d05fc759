package recovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

func TestLostBlockIsCertifiedAgainAfterItsHeightWasReused(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		lost := cluster.NewBlock(1, 1)
		cluster.CertifyBlock(1)
		cluster.RetainCells(lost, 65)
		cluster.OfferCertifiedHeader(lost)
		cluster.WaitForCustody(lost, cluster.Storage...)
		var violation error
		if time.Sleep(30 * time.Second); !cluster.IsCertified(lost) {
			violation = errors.New("the rebuilt block has no certificate, which a read by height requires")
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}

func TestOfferWithoutACertificateIsRecoveredAtAFullHeight(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		lost := cluster.NewBlock(1, 0)
		cluster.RetainCells(lost, 65)
		for variant := range byte(4) {
			cluster.OfferHeader(cluster.NewBlock(1, 1+variant))
		}
		violation := cluster.TryOfferHeader(lost)
		if violation == nil {
			violation = checkRecoveryDeadline(cluster, lost)
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}

func TestProducerContinuesAboveAnOfferWithoutACertificateAfterRestartingFromHeightOne(t *testing.T) {
	runDefaultLimitsTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		cluster.CertifyBlock(1)
		knownissuetest.ExpectFailure(t, checkReportedHeight(t, cluster, lostHeight, lostHeight))
	})
}
