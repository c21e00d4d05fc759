package ledger

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	retention    = time.Hour
	version1Head = 8
)

var proof = []byte("fraud proof")

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func openLedger(t *testing.T, directory string) *Ledger {
	t.Helper()
	l, err := Open(directory, Options{Retention: retention})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, l.Close()) })
	return l
}

func newRecord(height uint64, variant int, flags Flags) Record {
	record := Record{Header: header.Header{Height: height, Commitment: square.Commitment{BlockLength: 1 + variant}}, Verified: flags.Has(FlagVerified)}
	if flags.Has(FlagShardRoots) {
		record.ShardRoots = &square.ShardRoots{31: {byte(height)}}
	}
	if flags.Has(FlagCertified) {
		record.Certificate = header.Certificate("certificate")
	}
	return record
}

func mergeFacts(t *testing.T, l *Ledger, height uint64, variant int, flags Flags) (header.Hash, Flags) {
	t.Helper()
	var fraudProof []byte
	if flags.Has(FlagRejected) {
		fraudProof = proof
	}
	record, added, err := l.Merge(newRecord(height, variant, flags), fraudProof)
	requireNoError(t, err)
	return record.Header.Hash(), added
}

// copyDirectory returns the files that a process killed now would leave.
func copyDirectory(t *testing.T, directory string) string {
	synctest.Wait()
	target := t.TempDir()
	requireNoError(t, os.CopyFS(target, os.DirFS(directory)))
	return target
}

func rewriteFile(t *testing.T, path string, transform func([]byte) []byte) {
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, transform(data), 0o600))
}

func requireContents(t *testing.T, l *Ledger, expected []Summary) {
	t.Helper()
	slices.SortFunc(expected, compareSummaries)
	if actual := l.ListSummaries(0, math.MaxUint64, math.MaxInt); !slices.Equal(actual, expected) {
		t.Fatalf("summaries are %v, expected %v", actual, expected)
	}
	var head uint64
	for index, record := range l.List(0, math.MaxUint64, math.MaxInt) {
		summary := expected[index]
		requireEqual(t, "record", Summary{record.Header.Height, record.Header.Hash(), record.Flags()}, summary)
		stored, _ := l.GetFraudProof(summary.Hash)
		requireEqual(t, "presence of the proof", bytes.Equal(stored, proof), record.Rejected)
		if index > 0 && expected[index-1].Height < summary.Height {
			requireEqual(t, "previous height", l.FindHeightBelow(summary.Height), expected[index-1].Height)
			requireEqual(t, "first of range", l.ListSummaries(summary.Height, summary.Height, 1)[0], summary)
		}
		if record.Certificate != nil {
			head = summary.Height
		}
	}
	requireEqual(t, "head", l.Head(), head)
}

func TestRandomUpdatesMatchAModelAcrossCommitsAndCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, directory := rand.New(rand.NewPCG(1, 2)), t.TempDir()
		l := openLedger(t, directory)
		var model []Summary
		for range 8 {
			for range 2 * cachedUpdateCount {
				height, flags := 1+3*random.Uint64N(200), FlagHeader|1<<random.IntN(5)
				hash, added := mergeFacts(t, l, height, random.IntN(3), flags)
				index := slices.IndexFunc(model, func(summary Summary) bool { return summary.Hash == hash })
				if index < 0 {
					index, model = len(model), append(model, Summary{Height: height, Hash: hash})
				}
				requireEqual(t, "added flags", added, flags&^model[index].Flags)
				model[index].Flags |= flags
				time.Sleep(200 * time.Millisecond)
			}
			requireContents(t, l, model)
			time.Sleep(commitInterval)
			directory = copyDirectory(t, directory)
			l = openLedger(t, directory)
			requireContents(t, l, model)
		}
	})
}

func TestHeadersAndFraudProofsAreCommittedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openLedger(t, directory)
		for _, flags := range []Flags{FlagHeader, FlagHeader | FlagRejected} {
			hash, _ := mergeFacts(t, l, 1, 0, flags)
			requireContents(t, openLedger(t, copyDirectory(t, directory)), []Summary{{1, hash, flags}})
		}
	})
}

func TestPruningFollowsTheLocalClockAndNotHeights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openLedger(t, directory)
		oldest, _ := mergeFacts(t, l, 5, 0, FlagCertified|FlagRejected)
		mergeFacts(t, l, header.MaxHeight, 0, FlagHeader)
		time.Sleep(retention - time.Second)
		newest, flags := mergeFacts(t, l, 1<<40, 0, FlagCertified)
		requireEqual(t, "oldest height", l.Oldest(), 5)

		time.Sleep(2 * time.Minute)
		for _, record := range []Record{newRecord(5, 0, 0), newRecord(4, 1, 0), newRecord(header.MaxHeight, 0, 0)} {
			if _, _, err := l.Merge(record, nil); !errors.Is(err, ErrPruned) {
				t.Errorf("Merge at height %d returned %v, expected %v", record.Header.Height, err, ErrPruned)
			}
		}
		for _, l := range []*Ledger{l, openLedger(t, copyDirectory(t, directory))} {
			requireContents(t, l, []Summary{{1 << 40, newest, flags}})
			_, hasProof := l.GetFraudProof(oldest)
			requireEqual(t, "presence of the pruned proof", hasProof, false)
			requireEqual(t, "pruned height", l.PrunedHeight(), 5)
			requireEqual(t, "head age", l.HeadAge(), 2*time.Minute)
			mergeFacts(t, l, 6, 0, FlagHeader)
		}
	})
}

// copyVersion1Ledger returns a ledger of format version 1. Its database has the
// certified heights 1 to 5, and its log has the heights up to version1Head.
func copyVersion1Ledger(t *testing.T) string {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("testdata/with-log")))
	return directory
}

func TestVersion1LogIsImportedWhole(t *testing.T) {
	directory := copyVersion1Ledger(t)
	for range 2 {
		l := openLedger(t, directory)
		records := l.List(0, math.MaxUint64, math.MaxInt)
		requireEqual(t, "record count", len(records), version1Head)
		requireEqual(t, "head", l.Head(), version1Head)
		for _, record := range records {
			requireEqual(t, "flags", record.Flags(), FlagHeader|FlagShardRoots|FlagCertified|FlagVerified)
		}
		requireNoError(t, l.Close())
		_, err := os.Stat(filepath.Join(directory, logFileName))
		requireEqual(t, "absence of the log", errors.Is(err, fs.ErrNotExist), true)
	}
}

func TestTornLogKeepsItsCompleteEntries(t *testing.T) {
	directory := copyVersion1Ledger(t)
	rewriteFile(t, filepath.Join(directory, logFileName), func(data []byte) []byte { return data[:len(data)-1] })
	l := openLedger(t, directory)
	requireEqual(t, "record count", len(l.List(0, math.MaxUint64, math.MaxInt)), version1Head)
	requireEqual(t, "head", l.Head(), version1Head-1)
}

func TestStartWithClockAheadPrunesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openLedger(t, directory)
		hash, flags := mergeFacts(t, l, 1, 0, FlagCertified)
		requireNoError(t, l.Close())

		readWrongClock := func() time.Time { return time.Now().Add(2 * retention) }
		l, err := Open(directory, Options{Retention: retention, Now: readWrongClock})
		requireNoError(t, err)
		defer l.Close()
		time.Sleep(retention - time.Minute)
		requireContents(t, l, []Summary{{1, hash, flags}})
		time.Sleep(2 * time.Minute)
		requireEqual(t, "pruned height", l.PrunedHeight(), 1)
	})
}

func TestCorruptDatabaseIsRenamedAndReplaced(t *testing.T) {
	for name, corrupt := range map[string]func([]byte) []byte{
		"value":     func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("certificate"), []byte("Certificate")) },
		"all pages": func(data []byte) []byte { return bytes.Repeat([]byte{7}, len(data)) },
		"truncated": func(data []byte) []byte { return data[:3*os.Getpagesize()] },
		"data pages": func(data []byte) []byte {
			clear(data[2*os.Getpagesize():])
			return data
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory := t.TempDir()
				l, path := openLedger(t, directory), filepath.Join(directory, databaseFileName)
				hash, flags := mergeFacts(t, l, 1, 0, FlagCertified)
				time.Sleep(2 * time.Minute)
				requireNoError(t, l.Close())
				rewriteFile(t, path, corrupt)

				l = openLedger(t, directory)
				_, found := l.Get(hash)
				requireEqual(t, "presence of the corrupt record", found, false)
				if _, isIntact := l.GetGeneration(); isIntact && l.Head() > 0 {
					t.Error("the ledger lost a record after Open and reports that it is intact")
				}
				mergeFacts(t, l, 1, 0, FlagCertified)
				time.Sleep(2 * time.Minute)
				requireContents(t, openLedger(t, copyDirectory(t, directory)), []Summary{{1, hash, flags}})
				_, err := os.Stat(path + corruptSuffix)
				requireNoError(t, err)
			})
		})
	}
}

func TestFailingCommitsKeepTheNewestEntriesWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openLedger(t, directory)
		requireNoError(t, errors.Join(l.database.close(), os.RemoveAll(directory)))
		for index := range uint64(maxEntryCount + 10) {
			mergeFacts(t, l, index+1, 0, FlagHeader)
		}
		time.Sleep(2 * time.Minute)
		requireEqual(t, "oldest height", l.Oldest(), 11)
		_, isIntact := l.GetGeneration()
		requireEqual(t, "isIntact", isIntact, false)
	})
}

func FuzzDecodeStoredRecord(f *testing.F) {
	body, _ := decodeEnvelope(encodeStoredRecord(newRecord(1, 0, FlagShardRoots|FlagCertified), proof))
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, value := range [][]byte{body, encodeEnvelope(body)} {
			if record, fraudProof, err := decodeStoredRecord(value); err == nil && !bytes.Equal(encodeStoredRecord(record, fraudProof), value) {
				t.Fatalf("value %x is not the encoding of its record", value)
			}
		}
	})
}
