package gateway

import (
	"fmt"
	"testing"
	"time"
)

func TestFollowerArchivesBlocksThatOutliveHigherOnes(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.PruneThrough(1000)
		first, second, head := f.addBlock(3), f.addBlock(700), f.addBlock(1001)
		if actual := fmt.Sprint(f.runFollower(5 * time.Second).getProgress()); actual != "{1002 []}" {
			t.Errorf("progress is %s, expected next height 1002 and no missing height", actual)
		}
		f.requireArchived(first, second, head)
	})
}
