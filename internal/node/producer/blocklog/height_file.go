package blocklog

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
)

const heightFileVersion = 1

// heightFile is a height that never decreases, and its file.
type heightFile struct {
	path   string
	height atomic.Uint64 // exceeds savedHeight after a failed write

	writeMutex  sync.Mutex
	savedHeight uint64
}

// loadHeight deletes a corrupt file. That is as safe as an empty disk, because every start
// learns the highest header from the network.
func (f *heightFile) loadHeight(logger *slog.Logger) error {
	content, err := os.ReadFile(f.path)
	if err != nil {
		return ignoreNotExist(err)
	}
	if wire.NewCheckedReader(content).Len() == 0 {
		logger.Warn("deleting a corrupt file; the height is learned from the network", "path", f.path)
		return os.Remove(f.path)
	}
	if f.savedHeight, err = decodeHeight(content); err != nil {
		return fmt.Errorf("read %s (run the version of dasnet that wrote it): %w", f.path, err)
	}
	f.height.Store(f.savedHeight)
	return nil
}

func (f *heightFile) getHeight() uint64 { return f.height.Load() }

// raiseHeight raises the height in memory even if it fails. The next call then repeats the write.
func (f *heightFile) raiseHeight(height uint64) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	height = max(height, f.height.Load())
	f.height.Store(height)
	if height == f.savedHeight {
		return nil
	}
	if err := atomicfile.Write(f.path, encodeHeight(height), 0o600); err != nil {
		return err
	}
	f.savedHeight = height
	return nil
}

func encodeHeight(height uint64) []byte {
	return wire.AppendChecksum(binary.BigEndian.AppendUint64([]byte{heightFileVersion}, height))
}

func decodeHeight(content []byte) (uint64, error) {
	reader := wire.NewCheckedReader(content)
	reader.ExpectVersion(heightFileVersion)
	height := reader.ReadUint64()
	return height, reader.Finish()
}
