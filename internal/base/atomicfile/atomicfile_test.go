package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// requireSingleFile checks the content and mode of path, and that it has no sibling.
func requireSingleFile(t *testing.T, path, expected string, expectedMode fs.FileMode) {
	t.Helper()
	data, readErr := os.ReadFile(path)
	info, statErr := os.Stat(path)
	entries, listErr := os.ReadDir(filepath.Dir(path))
	if err := errors.Join(readErr, statErr, listErr); err != nil {
		t.Fatal(err)
	}
	if string(data) != expected || info.Mode() != expectedMode || len(entries) != 1 {
		t.Errorf("content %q, mode %s, entries %v; expected %q, %s and one entry", data, info.Mode(), entries, expected, expectedMode)
	}
}

func TestWriteReplacesContentAndMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := errors.Join(Write(path, []byte("previous"), 0o600), Write(path, []byte("new"), 0o666)); err != nil {
		t.Fatal(err)
	}
	requireSingleFile(t, path, "new", 0o666)
}

func TestCreateKeepsExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := Create(path, []byte("first"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Create(path, []byte("second"), 0o644); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error %v, expected %v", err, fs.ErrExist)
	}
	requireSingleFile(t, path, "first", 0o600)
}

func TestFailedWriteLeavesNoTemporaryFile(t *testing.T) {
	parent := t.TempDir()
	path := filepath.Join(parent, "directory")
	if err := os.Mkdir(path, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := Write(path, []byte("data"), 0o600); err == nil {
		t.Error("Write replaced a directory")
	}
	if entries, err := os.ReadDir(parent); err != nil || len(entries) != 1 {
		t.Errorf("entries %v (error %v), expected one", entries, err)
	}
}

func TestConcurrentWritersNeverExposePartialContent(t *testing.T) {
	const size = 256 << 10
	path := filepath.Join(t.TempDir(), "file")
	var writers errgroup.Group
	for _, letter := range "abcdefghijklmnop" {
		writers.Go(func() error {
			writeErr := Write(path, []byte(strings.Repeat(string(letter), size)), 0o600)
			data, readErr := os.ReadFile(path)
			if len(data) != size || strings.Count(string(data), string(data[:1])) != size {
				t.Errorf("read %d bytes that are not the %d bytes of one Write", len(data), size)
			}
			return errors.Join(writeErr, readErr)
		})
	}
	if err := writers.Wait(); err != nil {
		t.Error(err)
	}
}

func TestRemoveTemporaryFilesKeepsOtherFiles(t *testing.T) {
	for _, name := range []string{"file", ".lock", "file.1.tmp", ".notes.old.tmp"} {
		path := filepath.Join(t.TempDir(), name)
		_, err := writeTemporaryFile(path, []byte("interrupted"), 0o600)
		err = errors.Join(err, Write(path, []byte("complete"), 0o600), RemoveTemporaryFiles(filepath.Dir(path)))
		if err != nil {
			t.Fatal(err)
		}
		requireSingleFile(t, path, "complete", 0o600)
	}
}
