//go:build unix

package ledger

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALastingReadErrorAtTheStartReplacesTheDatabase(t *testing.T) {
	for outage, expectedHead := range map[time.Duration]uint64{1500 * time.Millisecond: 1, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			l := openLedger(t, directory)
			mergeFacts(t, l, 1, 0, FlagCertified)
			requireNoError(t, l.Close())

			// A directory can be opened, and each read of it fails.
			path := filepath.Join(directory, databaseFileName)
			requireNoError(t, os.Rename(path, path+".saved"))
			requireNoError(t, os.Symlink(directory, path))
			defer time.AfterFunc(outage, func() { _ = os.Rename(path+".saved", path) }).Stop()
			requireEqual(t, "head", openLedger(t, directory).Head(), expectedHead)
		})
	}
}
