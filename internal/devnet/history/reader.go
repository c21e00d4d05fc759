package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// History is the merged record of one run.
type History struct {
	// Events are on the reference clock and in time order. A VerdictBatch is
	// ordered by its first element.
	Events []Event
	Files  []File
	Clocks []Clock // one per host, sorted by host name
}

// Select returns the events of type E, in time order.
func Select[E Event](recorded *History) []E {
	var selected []E
	for _, event := range recorded.Events {
		if typed, ok := event.(E); ok {
			selected = append(selected, typed)
		}
	}
	return selected
}

// DirectoryName is the subdirectory of a devnet's data directory that holds its latest run.
const DirectoryName = "history"

// FindDirectory returns the DirectoryName subdirectory of directory, or
// directory itself if it has none.
func FindDirectory(directory string) string {
	latest := filepath.Join(directory, DirectoryName)
	if info, err := os.Stat(latest); err == nil && info.IsDir() {
		return latest
	}
	return directory
}

// File describes one process's file.
type File struct {
	Path    string
	Host    string // empty if the file has no whole frame
	Process string
	// Closed is false if the process ended without closing its Writer, so that
	// up to one flush interval of verdicts and samples may be absent.
	Closed bool
}

// fileReader reads the events that were appended to one file.
type fileReader struct {
	File
	decoder fileDecoder
}

func (r *fileReader) readEvents() ([]Event, error) {
	file, err := os.Open(r.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Seek(r.decoder.offset, io.SeekStart); err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	events, err := r.decoder.decode(data)
	if err != nil {
		return nil, fmt.Errorf("read history %s: %w", r.Path, err)
	}
	public := events[:0]
	for _, event := range events {
		switch event := event.(type) {
		case fileStart:
			r.Host, r.Process = event.Host, event.Process
		case fileEnd:
			r.Closed = true
		default:
			public = append(public, event)
		}
	}
	return public, nil
}

// listFiles returns the history files at any depth below directory.
func listFiles(directory string) ([]string, error) {
	var paths []string
	// The trailing separator makes WalkDir follow a symbolic link at the root.
	err := filepath.WalkDir(filepath.Clean(directory)+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(path) == Extension {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// Load merges the history files at any depth below directory, which must
// belong to one run. It ignores torn tails and fails on any other damage.
func Load(directory string) (*History, error) {
	paths, err := listFiles(directory)
	if err != nil {
		return nil, fmt.Errorf("list history files: %w", err)
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("no *%s file below %s", Extension, directory)
	}
	files, events := make([]File, len(paths)), make([][]Event, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		group.Go(func() (err error) {
			reader := fileReader{File: File{Path: path}}
			events[index], err = reader.readEvents()
			files[index] = reader.File
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return mergeFiles(files, events)
}

// mergeFiles moves events[i], recorded in files[i], to the reference clock.
func mergeFiles(files []File, events [][]Event) (*History, error) {
	reference, err := findReferenceHost(files, events)
	if err != nil {
		return nil, err
	}
	merged := &History{Files: files}
	clocks := estimateClocks(reference, files, events)
	for index, file := range files {
		for _, event := range events[index] {
			merged.Events = append(merged.Events, shiftEvent(event, clocks[file.Host].Correction))
		}
	}
	slices.SortStableFunc(merged.Events, func(a, b Event) int { return cmp.Compare(a.getTime(), b.getTime()) })
	for _, clock := range clocks {
		merged.Clocks = append(merged.Clocks, clock)
	}
	slices.SortFunc(merged.Clocks, func(a, b Clock) int { return cmp.Compare(a.Host, b.Host) })
	return merged, nil
}

func findReferenceHost(files []File, events [][]Event) (string, error) {
	var found *File
	var reference string
	for index := range files {
		for _, event := range events[index] {
			run, ok := event.(Run)
			if !ok {
				continue
			}
			if found != nil {
				return "", fmt.Errorf("both %s and %s describe a run; name the directory of a single run", found.Path, files[index].Path)
			}
			found, reference = &files[index], cmp.Or(run.ClockHost, files[index].Host)
		}
	}
	if found == nil {
		return "", fmt.Errorf("none of the %d history files describes the run", len(files))
	}
	return reference, nil
}

// Follower reads the files below a directory while they are written. It does
// not correct clocks, and is not safe for concurrent use.
type Follower struct {
	directory string
	readers   map[string]*fileReader
}

// NewFollower returns a Follower that starts at the beginning of every file.
func NewFollower(directory string) *Follower {
	return &Follower{directory: directory, readers: make(map[string]*fileReader)}
}

// Poll returns the events flushed since the last call, new files included.
// With an error, it still returns the events of the readable files.
func (f *Follower) Poll() ([]Event, error) {
	paths, err := listFiles(f.directory)
	var events []Event
	for _, path := range paths {
		if f.readers[path] == nil {
			f.readers[path] = &fileReader{File: File{Path: path}}
		}
		if reader := f.readers[path]; !reader.Closed {
			appended, readError := reader.readEvents()
			events, err = append(events, appended...), errors.Join(err, readError)
		}
	}
	return events, err
}
