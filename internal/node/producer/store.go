package producer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	pendingDirectoryName = "pending-v1"
	uploadPrefix         = "upload-"
	blockSuffix          = ".block"
	lastHeightName       = "last-height"
	lastHeightVersion    = 1
)

// blockID names a pending block's file. It is also the JSON receipt.
type blockID struct {
	Height uint64      `json:"height,omitzero"`
	Hash   header.Hash `json:"header_hash,omitzero"`
}

// store holds the blocks that have a height and no certificate yet.
//
// Invariant: every height that was ever signed is at most the height of a
// durable block file or the durable last height.
type store struct {
	pendingDirectory string
	lastHeightPath   string

	writeMutex sync.Mutex    // serializes writes of the last height
	lastHeight atomic.Uint64 // as on disk
}

// openStore deletes interrupted uploads and returns the pending blocks in
// ascending order of height.
func openStore(dataDirectory string) (*store, []blockID, error) {
	s := &store{
		pendingDirectory: filepath.Join(dataDirectory, pendingDirectoryName),
		lastHeightPath:   filepath.Join(dataDirectory, lastHeightName),
	}
	if err := os.MkdirAll(s.pendingDirectory, 0o700); err != nil {
		return nil, nil, err
	}
	if err := atomicfile.SyncDirectory(dataDirectory); err != nil {
		return nil, nil, err
	}
	content, err := os.ReadFile(s.lastHeightPath)
	if err == nil {
		var height uint64
		height, err = decodeLastHeight(content)
		s.lastHeight.Store(height)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("read %s (delete it to learn the height from storage nodes): %w", s.lastHeightPath, err)
	}
	ids, err := s.scanPendingDirectory()
	return s, ids, err
}

func (s *store) scanPendingDirectory() (ids []blockID, err error) {
	files, err := os.ReadDir(s.pendingDirectory)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if id, isBlock := parseBlockName(file.Name()); isBlock {
			ids = append(ids, id)
		} else if strings.HasPrefix(file.Name(), uploadPrefix) {
			if err := os.Remove(filepath.Join(s.pendingDirectory, file.Name())); err != nil {
				return nil, err
			}
		}
	}
	// The previous process may have ended between a rename and its fsync.
	return ids, atomicfile.SyncDirectory(s.pendingDirectory)
}

func (s *store) getBlockPath(id blockID) string {
	return filepath.Join(s.pendingDirectory, fmt.Sprintf("%020d-%s%s", id.Height, id.Hash, blockSuffix))
}

func parseBlockName(name string) (id blockID, isBlock bool) {
	name, hasSuffix := strings.CutSuffix(name, blockSuffix)
	heightText, hashText, _ := strings.Cut(name, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	hash, hashErr := header.ParseHash(hashText)
	return blockID{height, hash}, hasSuffix && heightErr == nil && hashErr == nil
}

func (s *store) createUploadFile() (*os.File, error) {
	return os.CreateTemp(s.pendingDirectory, uploadPrefix)
}

// commitUpload durably binds a synced upload file to a height and header hash.
func (s *store) commitUpload(uploadPath string, id blockID) error {
	if err := os.Rename(uploadPath, s.getBlockPath(id)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.pendingDirectory)
}

// removeBlock deletes a block file and keeps its height from being reused.
func (s *store) removeBlock(id blockID) error {
	if err := s.raiseLastHeight(id.Height); err != nil {
		return err
	}
	if err := os.Remove(s.getBlockPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *store) raiseLastHeight(height uint64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if height <= s.lastHeight.Load() {
		return nil
	}
	if err := atomicfile.Write(s.lastHeightPath, encodeLastHeight(height), 0o600); err != nil {
		return err
	}
	s.lastHeight.Store(height)
	return nil
}

func encodeLastHeight(height uint64) []byte {
	content := binary.BigEndian.AppendUint64([]byte{lastHeightVersion}, height)
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

func decodeLastHeight(content []byte) (uint64, error) {
	reader := wire.NewReader(content)
	reader.ExpectVersion(lastHeightVersion)
	height, checksum := reader.ReadUint64(), reader.ReadUint32()
	if err := reader.Finish(); err != nil {
		return 0, err
	}
	if expected := crc32.ChecksumIEEE(content[:len(content)-crc32.Size]); checksum != expected {
		return 0, fmt.Errorf("checksum is %08x, expected %08x", checksum, expected)
	}
	return height, nil
}
