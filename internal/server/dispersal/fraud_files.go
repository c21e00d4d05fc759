package dispersal

import (
	"cmp"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	misencodedFileVersion = 1
	// maxMisencodedFileCount bounds the files. The oldest are removed.
	maxMisencodedFileCount = 256
)

// misencodedFile records that this node decoded a block, and found it mis-encoded without a compact proof.
// The rows are only in memory, so after a restart the node votes on the strength of this file.
type misencodedFile struct {
	header  header.Header
	foundAt time.Time
}

func (r *Replica) getMisencodedPath(fileName string) string {
	return filepath.Join(r.runtime.DataDirectory, "misencoded", fileName)
}

// saveMisencoded waits for the disk.
func (r *Replica) saveMisencoded(rejected header.Header) {
	data := binary.BigEndian.AppendUint64(rejected.Append([]byte{misencodedFileVersion}), uint64(r.runtime.Now().UnixMilli()))
	err := cmp.Or(os.MkdirAll(r.getMisencodedPath(""), 0o700),
		atomicfile.Write(r.getMisencodedPath(rejected.Hash().String()), wire.AppendChecksum(data), 0o600),
		atomicfile.SyncDirectory(r.runtime.DataDirectory))
	if err != nil {
		r.runtime.Logger.Warn("cannot save a mis-encoded header", "height", rejected.Height, "error", err)
	}
	r.PruneMisencoded()
}

// readMisencoded reports false for a file that is absent or corrupt, or whose header needs no votes any more.
func (r *Replica) readMisencoded(fileName string) (_ misencodedFile, isPending bool, _ error) {
	data, err := os.ReadFile(r.getMisencodedPath(fileName))
	if err != nil {
		return misencodedFile{}, false, err
	}
	reader := wire.NewCheckedReader(data)
	reader.ExpectVersion(misencodedFileVersion)
	file := misencodedFile{header: header.Read(reader), foundAt: time.UnixMilli(int64(reader.ReadUint64()))}
	hash := file.header.Hash()
	isPending = reader.Finish() == nil && hash.String() == fileName && r.runtime.Now().Sub(file.foundAt) < r.runtime.Network.Retention &&
		!r.hasRejectionCertificate(hash) && !r.ledger.IsPruned(file.header.Height, hash)
	return file, isPending, nil
}

// IsMisencoded reports whether this node has found the block of hash mis-encoded, in any run, and lacks its rejection certificate.
func (r *Replica) IsMisencoded(hash header.Hash) bool {
	_, isPending, _ := r.readMisencoded(hash.String())
	return isPending
}

// PruneMisencoded removes the files that are obsolete or beyond maxMisencodedFileCount, and returns the headers of the others.
func (r *Replica) PruneMisencoded() (pending []header.Header) {
	entries, _ := os.ReadDir(r.getMisencodedPath("")) // The first file creates the directory.
	var files []misencodedFile
	for _, entry := range entries {
		file, isPending, err := r.readMisencoded(entry.Name())
		if isTemporary := len(entry.Name()) != 2*len(header.Hash{}); isPending {
			files = append(files, file)
		} else if err == nil && !isTemporary {
			_ = os.Remove(r.getMisencodedPath(entry.Name()))
		}
	}
	slices.SortFunc(files, func(left, right misencodedFile) int { return right.foundAt.Compare(left.foundAt) })
	for index, file := range files {
		if index < maxMisencodedFileCount {
			pending = append(pending, file.header)
		} else {
			_ = os.Remove(r.getMisencodedPath(file.header.Hash().String()))
		}
	}
	return pending
}
