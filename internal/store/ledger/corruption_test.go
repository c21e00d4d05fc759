package ledger

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// A deadlock on a mutex stops simulated time, so this test uses the real clock.
func TestDamagedMetaPagesOfAnOpenDatabaseBlockNoCaller(t *testing.T) {
	pageSize := int64(os.Getpagesize())
	for name, damage := range map[string]func(*os.File) error{
		"zeroed": func(file *os.File) error {
			_, err := file.WriteAt(make([]byte, 2*pageSize), 0)
			return err
		},
		"unreadable": func(file *os.File) error { return file.Truncate(0) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			l, err := Open(directory, Options{Retention: retention})
			requireNoError(t, err)
			hash, flags := mergeFacts(t, l, 1, 0, FlagCertified)
			requireNoError(t, l.Flush(t.Context()))
			ctx, stopReaders := context.WithCancel(t.Context())
			var readers sync.WaitGroup
			for range 4 {
				readers.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(time.Microsecond) {
						l.Oldest()
					}
				})
			}
			file, err := os.OpenFile(filepath.Join(directory, databaseFileName), os.O_WRONLY, 0)
			requireNoError(t, err)
			defer file.Close()
			requireNoError(t, damage(file))

			closed := make(chan error)
			go func() {
				l.Oldest()
				stopReaders()
				readers.Wait()
				closed <- l.Close()
			}()
			select {
			case err := <-closed:
				requireNoError(t, err)
			case <-time.After(30 * time.Second):
				t.Fatal("reads and Close did not return")
			}
			requireContents(t, openLedger(t, directory), []Summary{{1, hash, flags}})
		})
	}
}

func TestLossOfTheNewestMetaPageEndsTheGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openLedger(t, directory)
		mergeFacts(t, l, 1, 0, FlagHeader)
		requireNoError(t, l.Flush(t.Context()))
		path, pageSize := filepath.Join(directory, databaseFileName), os.Getpagesize()
		before, err := os.ReadFile(path)
		requireNoError(t, err)
		mergeFacts(t, l, 2, 0, FlagHeader)
		requireNoError(t, l.Flush(t.Context()))

		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireNoError(t, err)
		defer file.Close()
		_, err = file.WriteAt(before[:2*pageSize], 0)
		requireNoError(t, err)
		l.Oldest()
		_, isIntact := l.GetGeneration()
		requireEqual(t, "isIntact", isIntact, false)
	})
}

type snapshot struct {
	bounds  bounds
	records []Record
	proofs  [][]byte
}

func takeSnapshot(l *Ledger) (taken snapshot) {
	taken.bounds = l.getBounds()
	for _, summary := range l.ListSummaries(0, math.MaxUint64, math.MaxInt) {
		record, _ := l.Get(summary.Hash)
		if record.Summarize() != summary {
			record = Record{}
		}
		stored, _ := l.GetFraudProof(summary.Hash)
		taken.records, taken.proofs = append(taken.records, record), append(taken.proofs, stored)
	}
	return taken
}

// buildDatabaseFile returns a file with branch pages, overflow pages, inline buckets and free pages.
func buildDatabaseFile(t *testing.T) (data []byte) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		l := openLedger(t, directory)
		for height := range uint64(24) {
			mergeFacts(t, l, height+1, 0, FlagCertified|FlagShardRoots)
			time.Sleep(retention / 12)
		}
		_, _, err := l.Merge(newRecord(25, 0, 0), bytes.Repeat(proof, 500))
		requireNoError(t, err)
	})
	data, err := os.ReadFile(filepath.Join(directory, databaseFileName))
	requireNoError(t, err)
	return data
}

func TestBitFlipChangesNoAnswerUnlessTheDatabaseIsReplaced(t *testing.T) {
	original := buildDatabaseFile(t)
	directory := t.TempDir()
	path := filepath.Join(directory, databaseFileName)
	// Ledger.Open would also replace the file, whose fsyncs take too long for thousands of cases.
	loadSnapshot := func() (taken snapshot, isCorrupt bool) {
		l := &Ledger{database: &database{path: path, logger: slog.New(slog.DiscardHandler)}}
		defer func() { requireNoError(t, l.database.close()) }()
		var err error
		if l.bounds, err = l.database.loadBounds(); err != nil {
			return snapshot{}, l.database.corrupt.Load()
		}
		taken = takeSnapshot(l)
		return taken, l.database.corrupt.Load()
	}
	requireNoError(t, os.WriteFile(path, original, 0o600))
	expected, isCorrupt := loadSnapshot()
	if isCorrupt || len(expected.records) < 10 {
		t.Fatalf("the intact file has %d records, and isCorrupt is %t", len(expected.records), isCorrupt)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	// A damaged meta page selects the previous commit, as a torn write does.
	for offset, pageSize := 2*os.Getpagesize(), os.Getpagesize(); offset < len(original); offset++ {
		isStructure := offset%pageSize < 48 && original[offset-offset%pageSize] != 0
		if !isStructure && (original[offset] == 0 || offset%29 != 0) {
			continue
		}
		_, err := file.WriteAt([]byte{original[offset] ^ 1<<(offset/pageSize%8)}, int64(offset))
		requireNoError(t, err)
		if actual, isCorrupt := loadSnapshot(); !isCorrupt && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("a flip at offset %d of page %d was not detected, and changed the contents", offset%pageSize, offset/pageSize)
		}
		_, err = file.WriteAt(original[offset:offset+1], int64(offset))
		requireNoError(t, err)
	}
}

// An abandoned database leaves goroutines on a mutex, so this test uses the real clock.
func TestReplacedDatabaseAdmitsTheRecordsThatPeersRetainBelowItsPrunedHeight(t *testing.T) {
	directory := t.TempDir()
	l := openLedger(t, directory)
	l.AdoptPrunedHeight(3, nil)
	requireNoError(t, l.Flush(t.Context()))
	l.SetRefillFloor(1)
	requireEqual(t, "refusal of height 2 by an intact ledger", l.IsPruned(2, header.Hash{}), true)

	requireNoError(t, os.Truncate(filepath.Join(directory, databaseFileName), 0))
	l.Oldest()
	requireNoError(t, l.Flush(t.Context()))
	requireEqual(t, "refusal of height 2", l.IsPruned(2, header.Hash{}), false)
	requireEqual(t, "refusal of height 1", l.IsPruned(1, header.Hash{}), true)
	requireEqual(t, "pruned height", l.PrunedHeight(), 3)
}
