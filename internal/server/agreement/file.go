package agreement

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
)

// FileName is the name of the state in the data directory of an epoch. It exists from the first endorsement on.
const FileName = "transition"

// errWrite replaces an error whose text contains a local path.
var errWrite = errors.New("cannot write the state of the transition")

func (s *Server) getPath() string { return filepath.Join(s.runtime.DataDirectory, FileName) }

// loadState ignores a corrupt file, which is as safe as an old disk.
func (s *Server) loadState() error {
	content, err := os.ReadFile(s.getPath())
	reader := wire.NewCheckedReader(content)
	if err != nil || reader.Len() == 0 {
		if !errors.Is(err, fs.ErrNotExist) {
			s.runtime.Logger.Warn("ignoring an unreadable or corrupt file; the transition is learned from the network", "path", s.getPath(), "error", err)
		}
		return nil
	}
	stored, err := decodeReport(reader.ReadRemaining())
	if err != nil {
		return fmt.Errorf("read %s (run the version of dasnet that wrote it): %w", s.getPath(), err)
	}
	s.state, s.proposal = stored.state, stored.proposal // saved stays empty, because the previous process may have ended before its fsync.
	return nil
}

// saveState returns nil once the file has the present state.
func (s *Server) saveState() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	current, proposal := s.getState()
	summary := report{state: current}.encode()
	if current.best.phase == phaseNone || bytes.Equal(summary, s.saved) {
		return nil
	}
	if err := atomicfile.Write(s.getPath(), wire.AppendChecksum(report{state: current, proposal: proposal}.encode()), 0o600); err != nil {
		s.runtime.Logger.Warn(errWrite.Error(), "error", err)
		return errWrite
	}
	s.saved = summary
	return nil
}
