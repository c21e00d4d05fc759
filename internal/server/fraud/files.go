package fraud

import (
	"cmp"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/download"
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

// Files stores the blocks that this node has found mis-encoded, until they have a rejection certificate. It is safe for concurrent use.
type Files struct {
	Config
	rowFileMutex sync.Mutex
}

// Save stores the header of d and then its rows, in the background.
func (f *Files) Save(d *download.Download) {
	f.Tasks.Go(func() {
		f.saveMisencoded(d.Header())
		f.saveRowFile(d)
	})
}

func (f *Files) getMisencodedPath(fileName string) string {
	return filepath.Join(f.Runtime.DataDirectory, "misencoded", fileName)
}

// saveMisencoded waits for the disk.
func (f *Files) saveMisencoded(rejected header.Header) {
	data := binary.BigEndian.AppendUint64(rejected.Append([]byte{misencodedFileVersion}), uint64(f.Runtime.Now().UnixMilli()))
	err := cmp.Or(os.MkdirAll(f.getMisencodedPath(""), 0o700),
		atomicfile.Write(f.getMisencodedPath(rejected.Hash().String()), wire.AppendChecksum(data), 0o600),
		atomicfile.SyncDirectory(f.Runtime.DataDirectory))
	if err != nil {
		f.Runtime.Logger.Warn("cannot save a mis-encoded header", "height", rejected.Height, "error", err)
	}
	f.PruneMisencoded()
}

// readMisencoded reports false for a file that is absent or corrupt, or whose header needs no votes any more.
func (f *Files) readMisencoded(fileName string) (_ misencodedFile, isPending bool, _ error) {
	data, err := os.ReadFile(f.getMisencodedPath(fileName))
	if err != nil {
		return misencodedFile{}, false, err
	}
	reader := wire.NewCheckedReader(data)
	reader.ExpectVersion(misencodedFileVersion)
	file := misencodedFile{header: header.Read(reader), foundAt: time.UnixMilli(int64(reader.ReadUint64()))}
	hash := file.header.Hash()
	isPending = reader.Finish() == nil && hash.String() == fileName && f.Runtime.Now().Sub(file.foundAt) < f.Runtime.Network.Retention &&
		!f.hasRejectionCertificate(hash) && !f.Ledger.IsPruned(file.header.Height, hash)
	return file, isPending, nil
}

// IsMisencoded reports whether this node has found the block of hash mis-encoded, in any run, and lacks its rejection certificate.
func (f *Files) IsMisencoded(hash header.Hash) bool {
	_, isPending, _ := f.readMisencoded(hash.String())
	return isPending
}

// PruneMisencoded removes the files that are obsolete or beyond maxMisencodedFileCount, and returns the headers of the others.
func (f *Files) PruneMisencoded() (pending []header.Header) {
	entries, _ := os.ReadDir(f.getMisencodedPath("")) // The first file creates the directory.
	var files []misencodedFile
	for _, entry := range entries {
		file, isPending, err := f.readMisencoded(entry.Name())
		if isTemporary := len(entry.Name()) != 2*len(header.Hash{}); isPending {
			files = append(files, file)
		} else if err == nil && !isTemporary {
			_ = os.Remove(f.getMisencodedPath(entry.Name()))
		}
	}
	slices.SortFunc(files, func(left, right misencodedFile) int { return right.foundAt.Compare(left.foundAt) })
	for index, file := range files {
		if index < maxMisencodedFileCount {
			pending = append(pending, file.header)
		} else {
			_ = os.Remove(f.getMisencodedPath(file.header.Hash().String()))
		}
	}
	return pending
}
