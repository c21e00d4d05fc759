package ledger

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestNewestUnlistedRecordsAreListedAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openLedger(t, directory)
		requireEqual(t, "count without a database", len(l.ListNewestUnlisted(3)), 0)
		var merged []Summary
		for variant := range 8 {
			record, _, err := l.MergeUnlisted(newRecord(uint64(9-variant/2), variant, 0), proof)
			requireNoError(t, err)
			merged = append(merged, record.Summarize())
			time.Sleep(time.Second)
		}
		mergeFacts(t, l, 1, 0, 0)
		requireNoError(t, l.Close())
		if listed := openLedger(t, directory).ListNewestUnlisted(3); !slices.Equal(listed, merged[5:]) {
			t.Errorf("listed %v, expected %v", listed, merged[5:])
		}
	})
}
