package sampler

import (
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/sampler/store"
)

// Commit ae93e62 believes the stored value after it has deleted the records that it cannot read.
func TestStoredProgressCoversNoHeightThatNeedsARecord(t *testing.T) {
	s := newSimulation(t, 6)
	s.publishBlocks(2)
	s.advanceClock(s.Retention / 2)
	s.publishBlocks(2)
	s.advanceClock(s.Retention/2 + 2*store.MaxPruneInterval)
	s.requireProgress(3, 4, 0)
	reader := wire.NewCheckedReader(s.store["progress"])
	reader.ExpectVersion(2)
	if firstHeight, availableThrough := reader.ReadUint64(), reader.ReadUint64(); firstHeight != 3 || availableThrough != 2 {
		t.Errorf("stored first height = %d and available_through = %d, expected 3 and 2", firstHeight, availableThrough)
	}
}
