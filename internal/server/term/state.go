package term

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/server/service"
)

// FileName is the name of the State in a data directory.
const FileName = "term"

const maxStateSize = 2 * maxRecordSize

// State is the latest claim and the latest allocation that a node knows.
type State struct{ Claim, Allocation Record }

// GetPromisedTerm returns the highest term of s.
func (s State) GetPromisedTerm() uint64 { return max(s.Claim.Term, s.Allocation.Term) }

// Admits reports whether a server in state s may vote for or witness a header. Between a promise and
// its allocation it admits no header of an earlier term, because the allocation may leave that height unused.
func (s State) Admits(height, term uint64) bool {
	promised := s.GetPromisedTerm()
	return term >= promised || s.Allocation.Term == promised && s.Allocation.Admits(height, term)
}

// Merge returns s with those of records that supersede its own.
func (s State) Merge(records ...Record) State {
	for _, record := range records {
		if s.isSupersededBy(record) && record.Revision == 0 {
			s.Claim = record
		} else if s.isSupersededBy(record) {
			s.Allocation = record
		}
	}
	return s
}

func (s State) isSupersededBy(record Record) bool {
	if record.Revision == 0 {
		return record.Term > s.GetPromisedTerm()
	}
	return record.IsAfter(s.Allocation)
}

// omitKnown leaves out the allocation, which may be large, unless it supersedes known.
func (s State) omitKnown(known Record) State {
	if !s.Allocation.IsAfter(known) {
		s.Allocation = Record{}
	}
	return s
}

func (s State) appendTo(dst []byte) []byte { return s.Allocation.appendTo(s.Claim.appendTo(dst)) }

func readState(reader *wire.Reader) State { return State{readRecord(reader), readRecord(reader)} }

// stateFile is a State that only advances, and its file. It is safe for concurrent use.
type stateFile struct {
	runtime *service.Runtime
	path    string

	// writeMutex is taken before mutex, which no write holds.
	writeMutex sync.Mutex
	saved      State

	mutex sync.Mutex
	state State
}

// openStateFile ignores a corrupt file, which is as safe as an old disk.
func openStateFile(runtime *service.Runtime) (*stateFile, error) {
	f := &stateFile{runtime: runtime, path: filepath.Join(runtime.DataDirectory, FileName)}
	content, err := os.ReadFile(f.path)
	reader := wire.NewCheckedReader(content)
	if err != nil || reader.Len() == 0 {
		if !errors.Is(err, fs.ErrNotExist) {
			runtime.Logger.Warn("ignoring an unreadable or corrupt file; the term is learned from the network", "path", f.path, "error", err)
		}
		return f, nil
	}
	reader.ExpectVersion(formatVersion)
	f.state = readState(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("read %s (run the version of dasnet that wrote it): %w", f.path, err)
	}
	return f, nil // saved stays zero, because the previous process may have ended before its fsync.
}

func (f *stateFile) getState() State {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state
}

// mergeRecords verifies the records that supersede the state, and adds them in memory.
func (f *stateFile) mergeRecords(records ...Record) error {
	for _, record := range records {
		if !f.getState().isSupersededBy(record) {
			continue
		}
		if err := f.verifyRecord(record); err != nil {
			return err
		}
		f.mutex.Lock()
		f.state = f.state.Merge(record)
		f.mutex.Unlock()
	}
	return nil
}

// verifyRecord returns errPremature for a record that a later clock or a longer chain may make valid.
func (f *stateFile) verifyRecord(record Record) error {
	network := f.runtime.Network
	if record.Term <= getTermLimit(f.runtime.Now()) {
		return record.verifySignature(network, network.Producers)
	}
	chain, _ := f.runtime.Chain.Get()
	for _, later := range chain.Networks() {
		if later.Epoch > network.Epoch && record.Term == finalTerm && record.Revision == 0 && record.verifySignature(network, later.Producers) == nil {
			return nil
		}
	}
	return fmt.Errorf("term %d: %w", record.Term, errPremature)
}

// mergeMessage merges the payload of a KindRecord. A premature record closes no link, because clocks and chains differ.
func (f *stateFile) mergeMessage(payload []byte) error {
	record, err := decodeRecord(payload)
	if err == nil {
		err = f.mergeRecords(record)
	}
	if errors.Is(err, errPremature) {
		return nil
	}
	return err
}

// saveState returns nil once the file has state or a later one.
func (f *stateFile) saveState(state State) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if !f.saved.isSupersededBy(state.Claim) && !f.saved.isSupersededBy(state.Allocation) {
		return nil
	}
	state = f.saved.Merge(state.Claim, state.Allocation)
	if err := atomicfile.Write(f.path, wire.AppendChecksum(state.appendTo([]byte{formatVersion})), 0o600); err != nil {
		return err
	}
	f.saved = state
	return nil
}
