package dispersal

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
)

// A row file holds K half-rows of a block with a misencodedFile. Servers that were down need them to vote.
const (
	rowFileVersion = 1
	// rowFileDelay lets a connected quorum create the rejection certificate, which makes the file unnecessary.
	rowFileDelay = 10 * time.Second
	// maxRestoredDecoderBytes bounds the extended squares of the blocks with row files. The files take a quarter of it.
	maxRestoredDecoderBytes = maxIdleDecoderBytes
)

func (r *Replica) getRowFilePath(fileName string) string {
	return filepath.Join(r.runtime.DataDirectory, "misencoded-rows", fileName)
}

func (r *Replica) hasRejectionQuorumLinks() bool {
	network := r.runtime.Network
	isPresent := func(id roster.NodeID) bool { return id == r.runtime.Self || r.runtime.Mesh.IsConnected(id) }
	return network.CountNodes(roster.RoleStorage, isPresent) >= network.Quorum() && network.CheckRelayQuorum(isPresent) == nil
}

// saveRowFile follows saveMisencoded. It waits for rowFileDelay and for the disk.
func (r *Replica) saveRowFile(d *download) {
	if r.hasRejectionQuorumLinks() && !timing.Sleep(d.ctx, rowFileDelay) {
		return
	}
	r.rowFileMutex.Lock()
	defer r.rowFileMutex.Unlock()
	if r.hasRejectionCertificate(d.hash) {
		return
	}
	d.decoderMutex.RLock()
	rows := d.encodeRowsLocked()
	d.decoderMutex.RUnlock()
	if rows == nil {
		return
	}
	err := cmp.Or(os.MkdirAll(r.getRowFilePath(""), 0o700),
		atomicfile.Write(r.getRowFilePath(d.hash.String()), append([]byte{rowFileVersion}, rows...), 0o600),
		atomicfile.SyncDirectory(r.runtime.DataDirectory))
	if err != nil {
		r.runtime.Logger.Warn("cannot save the rows of a mis-encoded block", "height", d.header.Height, "error", err)
	}
	r.pruneRowFilesLocked()
}

// pruneRowFilesLocked removes the files that are obsolete or beyond maxRestoredDecoderBytes,
// and returns the headers of the others, newest first. It requires r.rowFileMutex.
func (r *Replica) pruneRowFilesLocked() (retained []header.Header) {
	entries, _ := os.ReadDir(r.getRowFilePath("")) // The first file creates the directory.
	decoderBytes := 0
	for _, rejected := range r.PruneMisencoded() {
		fileName, size := rejected.Hash().String(), computeDecoderSize(rejected.Commitment.Geometry())
		index := slices.IndexFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == fileName })
		if index >= 0 && decoderBytes+size <= maxRestoredDecoderBytes && !r.isRejected(rejected.Hash()) {
			decoderBytes += size
			retained, entries = append(retained, rejected), slices.Delete(entries, index, index+1)
		}
	}
	for _, entry := range entries {
		_ = os.Remove(r.getRowFilePath(entry.Name()))
	}
	return retained
}

// loadRowFiles makes the rows of an earlier run available to peers.
func (r *Replica) loadRowFiles() {
	r.rowFileMutex.Lock()
	defer r.rowFileMutex.Unlock()
	for _, rejected := range r.pruneRowFilesLocked() {
		data, _ := os.ReadFile(r.getRowFilePath(rejected.Hash().String()))
		if rows, found := bytes.CutPrefix(data, []byte{rowFileVersion}); !found || !r.restoreDownload(rejected, rows) {
			r.runtime.Logger.Warn("cannot load the rows of a mis-encoded block", "height", rejected.Height)
		}
	}
}

// restoreDownload verifies each of encodedRows against the header, and returns false at the first failure.
func (r *Replica) restoreDownload(rejected header.Header, encodedRows []byte) bool {
	_, hasRecord := r.ledger.Get(rejected.Hash())
	markRestored := func(d *download) {
		d.isMisencoded, d.isRestored, d.isProvisional = true, true, d.isProvisional || !hasRecord
	}
	d := r.startDownloadWith(rejected, markRestored)
	if d == nil {
		return false
	}
	d.updateState(func() { markRestored(d) }) // A peer may have started the download.
	return r.addEncodedRows(d, encodedRows)
}
