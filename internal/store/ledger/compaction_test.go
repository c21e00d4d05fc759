package ledger

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"
)

// openSparseLedger returns a ledger in which 12 MiB of fraud proofs have just been pruned, and
// heights 101 to 120 remain. Its writer is stopped, and has started a compaction whose copy has ended.
func openSparseLedger(t *testing.T, directory string) *Ledger {
	l, err := Open(directory, Options{Retention: retention})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, l.database.close()) })
	l.stopWriter()
	for height := range uint64(12) {
		_, _, err := l.Merge(newRecord(height+1, 0, FlagCertified), make([]byte, 1<<20))
		requireNoError(t, err)
	}
	for height := range uint64(20) {
		time.Sleep(time.Minute)
		mergeFacts(t, l, height+101, 0, FlagCertified|FlagShardRoots|FlagRejected)
	}
	l.commitUpdates(l.getCutoff())
	time.Sleep(retention - 19*time.Minute - time.Second)
	for variant := range 3 { // bbolt frees the pages of a commit in a later one.
		mergeFacts(t, l, 120, variant+1, FlagHeader)
		l.commitUpdates(l.getCutoff())
		synctest.Wait()
	}
	l.database.advanceCompaction(l.getCutoff(), l.getBounds())
	synctest.Wait()
	requireEqual(t, "presence of a compaction", l.database.compaction != nil, true)
	return l
}

func requireNoCompactionFile(t *testing.T, directory string) {
	t.Helper()
	_, err := os.Stat(filepath.Join(directory, databaseFileName+compactionSuffix))
	requireEqual(t, "absence of the copy", errors.Is(err, fs.ErrNotExist), true)
}

func TestCompactionShrinksTheFileAndKeepsConcurrentUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openSparseLedger(t, directory)
		time.Sleep(3 * time.Minute) // Heights 101 to 103 expire.
		l.RenewRetention(newRecord(110, 0, 0).Header.Hash())
		mergeFacts(t, l, 111, 0, FlagVerified)
		mergeFacts(t, l, 121, 0, FlagCertified|FlagRejected)
		l.commitUpdates(l.getCutoff())
		expected, crashed := takeSnapshot(l), copyDirectory(t, directory)
		requireEqual(t, "oldest height", l.Oldest(), 104)

		l.database.advanceCompaction(l.getCutoff(), l.getBounds())
		info, err := os.Stat(filepath.Join(directory, databaseFileName))
		requireNoError(t, err)
		generation, isIntact := l.GetGeneration()
		if info.Size() > 1<<20 || generation != 0 || !isIntact {
			t.Errorf("the file has %d bytes, generation is %d and isIntact is %t, expected at most 1 MiB, 0 and true", info.Size(), generation, isIntact)
		}
		for _, copied := range []string{copyDirectory(t, directory), crashed} {
			actual := takeSnapshot(openLedger(t, copied))
			requireEqual(t, "pruned height", actual.bounds.floor, expected.bounds.floor)
			requireEqual(t, "equality of the proofs", reflect.DeepEqual(actual.proofs, expected.proofs), true)
			requireEqual(t, "record count", len(actual.records), len(expected.records))
			for index, record := range actual.records {
				requireEqual(t, "equality of a record", bytes.Equal(encodeStoredRecord(record, nil), encodeStoredRecord(expected.records[index], nil)), true)
			}
			requireNoCompactionFile(t, copied)
		}
	})
}

func TestCompactionDoesNotReplaceACorruptFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openSparseLedger(t, directory)
		_ = l.database.recordCorruption(errCorrupt)
		l.database.advanceCompaction(l.getCutoff(), l.getBounds())
		l.commitUpdates(l.getCutoff())
		generation, _ := l.GetGeneration()
		requireEqual(t, "generation", generation, 1)
		requireNoCompactionFile(t, directory)
	})
}
