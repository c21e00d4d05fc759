package fraud

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/download"
)

// A row file holds K half-rows of a block with a misencodedFile. Servers that were down need them to vote.
const (
	rowFileVersion = 1
	// rowFileDelay lets a connected quorum create the rejection certificate, which makes the file unnecessary.
	rowFileDelay = 10 * time.Second
	// maxRestoredDecoderBytes bounds the padded lengths of the blocks with row files.
	maxRestoredDecoderBytes = download.MaxIdleBytes
)

func (f *Files) getRowFilePath(fileName string) string {
	return filepath.Join(f.Runtime.DataDirectory, "misencoded-rows", fileName)
}

func (f *Files) hasRejectionQuorumLinks() bool {
	network := f.Runtime.Network
	isPresent := func(id roster.NodeID) bool { return id == f.Runtime.Self || f.Runtime.Mesh.IsConnected(id) }
	return network.CountNodes(roster.RoleStorage, isPresent) >= network.Quorum() && network.CheckRelayQuorum(isPresent) == nil
}

// saveRowFile follows saveMisencoded. It waits for rowFileDelay and for the disk.
func (f *Files) saveRowFile(d *download.Download) {
	if f.hasRejectionQuorumLinks() && !timing.Sleep(d.Context(), rowFileDelay) {
		return
	}
	f.rowFileMutex.Lock()
	defer f.rowFileMutex.Unlock()
	if f.hasRejectionCertificate(d.Header().Hash()) {
		return
	}
	rows := d.EncodeRows(d.Header().Commitment.Geometry().K)
	if rows == nil {
		return
	}
	err := cmp.Or(os.MkdirAll(f.getRowFilePath(""), 0o700),
		atomicfile.Write(f.getRowFilePath(d.Header().Hash().String()), append([]byte{rowFileVersion}, rows...), 0o600),
		atomicfile.SyncDirectory(f.Runtime.DataDirectory))
	if err != nil {
		f.Runtime.Logger.Warn("cannot save the rows of a mis-encoded block", "height", d.Header().Height, "error", err)
	}
	f.pruneRowFilesLocked()
}

// pruneRowFilesLocked removes the files that are obsolete or beyond maxRestoredDecoderBytes,
// and returns the headers of the others, newest first. It requires f.rowFileMutex.
func (f *Files) pruneRowFilesLocked() (retained []header.Header) {
	entries, _ := os.ReadDir(f.getRowFilePath("")) // The first file creates the directory.
	decoderBytes := 0
	for _, rejected := range f.PruneMisencoded() {
		fileName, size := rejected.Hash().String(), rejected.Commitment.Geometry().QuadrantSize()
		index := slices.IndexFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == fileName })
		if index >= 0 && decoderBytes+size <= maxRestoredDecoderBytes && !f.isRejected(rejected.Hash()) {
			decoderBytes += size
			retained, entries = append(retained, rejected), slices.Delete(entries, index, index+1)
		}
	}
	for _, entry := range entries {
		_ = os.Remove(f.getRowFilePath(entry.Name()))
	}
	return retained
}

// LoadRows passes the rows of an earlier run to restore, which returns false if they are invalid.
func (f *Files) LoadRows(restore func(rejected header.Header, encodedRows []byte) bool) {
	f.rowFileMutex.Lock()
	defer f.rowFileMutex.Unlock()
	for _, rejected := range f.pruneRowFilesLocked() {
		data, _ := os.ReadFile(f.getRowFilePath(rejected.Hash().String()))
		if rows, found := bytes.CutPrefix(data, []byte{rowFileVersion}); !found || !restore(rejected, rows) {
			f.Runtime.Logger.Warn("cannot load the rows of a mis-encoded block", "height", rejected.Height)
		}
	}
}
