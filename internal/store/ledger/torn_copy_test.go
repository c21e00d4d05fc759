package ledger

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
)

// A sequential copy of a running ledger reads the start of the file before some commits and the rest after them.
func TestTornCopyIsDetectedOrEqualsACommittedState(t *testing.T) {
	directory := t.TempDir()
	var files [][]byte
	var states []snapshot
	synctest.Test(t, func(t *testing.T) {
		l := openLedger(t, directory)
		for height := range uint64(88) {
			mergeFacts(t, l, height+1, 0, FlagCertified)
			if height >= 80 {
				requireNoError(t, l.Flush(t.Context()))
				data, err := os.ReadFile(filepath.Join(directory, databaseFileName))
				requireNoError(t, err)
				files = append(files, data)
			}
		}
	})
	path := filepath.Join(t.TempDir(), databaseFileName)
	loadSnapshot := func(data []byte) (taken snapshot, isCorrupt bool) {
		requireNoError(t, os.WriteFile(path, data, 0o600))
		l := &Ledger{database: &database{path: path, logger: slog.New(slog.DiscardHandler)}}
		defer func() { requireNoError(t, l.database.close()) }()
		var err error
		if l.bounds, err = l.database.loadBounds(); err == nil {
			taken = takeSnapshot(l)
		}
		return taken, l.database.corrupt.Load()
	}
	for _, data := range files {
		state, _ := loadSnapshot(data)
		states = append(states, state)
	}
	detectedCount := 0
	for index, first := range files {
		for _, last := range files[index+1:] {
			for offset := 2 * os.Getpagesize(); offset < len(first); offset += 2 * os.Getpagesize() {
				actual, isCorrupt := loadSnapshot(slices.Concat(first[:offset], last[offset:]))
				if isCorrupt {
					detectedCount++
				} else if !slices.ContainsFunc(states, func(state snapshot) bool { return reflect.DeepEqual(state.records, actual.records) }) {
					t.Fatalf("a copy of commit %d, torn at offset %d, has the records of no commit", index, offset)
				}
			}
		}
	}
	if detectedCount == 0 {
		t.Fatal("no torn copy was corrupt")
	}
}
