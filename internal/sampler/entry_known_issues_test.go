package sampler

import (
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
)

func TestNewNodeFollowsABurstThatNoStandbyReports(t *testing.T) {
	knownissuetest.ExpectFailure(t, checkBurstWithFalseAges(t, 12))
}

func TestTwoRelaysWithAFalseStatusLearnNoRequestedBlock(t *testing.T) {
	knownissuetest.ExpectFailure(t, checkOffersWithFalseStatus(t, 2))
}
