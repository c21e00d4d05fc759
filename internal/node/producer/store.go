package producer

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	pendingDirectoryName = "pending-v1"
	receiptDirectoryName = "receipts-v1"
	uploadPrefix         = "upload-"
	blockSuffix          = ".block"
	keyListSuffix        = ".keys"
	lastHeightName       = "last-height"
	oldDiskHeightName    = "old-disk-height"
	lastHeightVersion    = 1
)

// blockID is the JSON reply to a submission.
type blockID struct {
	Height uint64      `json:"height,omitzero"`
	Hash   header.Hash `json:"header_hash,omitzero"`
}

func getBlockID(signed header.Header) blockID { return blockID{signed.Height, signed.Hash()} }

func (id blockID) formatName() string { return fmt.Sprintf("%020d-%s", id.Height, id.Hash) }

// blockFile is the name of a pending block's file. With the key in the name, one rename makes both
// the height and the key durable.
type blockFile struct {
	blockID
	key keyDigest
}

// store holds the blocks that have a height and no certificate yet, and the receipts of certified ones.
//
// Invariant: every height that was ever signed is at most the height of a
// durable block file or receipt, or the durable last height.
type store struct {
	pendingDirectory string
	receiptDirectory string
	logger           *slog.Logger

	lastHeight heightFile
	// oldDiskHeight is the highest height whose receipt a process with a newer disk may have sent.
	oldDiskHeight heightFile
}

func openStore(dataDirectory string, logger *slog.Logger) (*store, error) {
	s := &store{
		pendingDirectory: filepath.Join(dataDirectory, pendingDirectoryName),
		receiptDirectory: filepath.Join(dataDirectory, receiptDirectoryName),
		lastHeight:       heightFile{path: filepath.Join(dataDirectory, lastHeightName)},
		oldDiskHeight:    heightFile{path: filepath.Join(dataDirectory, oldDiskHeightName)},
		logger:           logger,
	}
	for _, directory := range []string{s.pendingDirectory, s.receiptDirectory} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	if err := atomicfile.SyncDirectory(dataDirectory); err != nil {
		return nil, err
	}
	return s, errors.Join(s.lastHeight.loadHeight(logger), s.oldDiskHeight.loadHeight(logger))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// scanPendingDirectory deletes interrupted writes and returns the pending blocks in ascending order of height.
func (s *store) scanPendingDirectory() (blocks []blockFile, err error) {
	if err := atomicfile.RemoveTemporaryFiles(s.pendingDirectory); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(s.pendingDirectory)
	if err != nil {
		return nil, err
	}
	hasBlock := map[string]bool{} // by the path of the key list, which sorts after its block file
	for _, file := range files {
		path := filepath.Join(s.pendingDirectory, file.Name())
		if block, isBlock := parseBlockName(file.Name()); isBlock {
			blocks = append(blocks, block)
			hasBlock[s.getKeyListPath(block.blockID)] = true
		} else if strings.HasPrefix(file.Name(), uploadPrefix) || strings.HasSuffix(path, keyListSuffix) && !hasBlock[path] {
			if err := os.Remove(path); err != nil {
				return nil, err
			}
		}
	}
	// The previous process may have ended between a rename and its fsync.
	return blocks, atomicfile.SyncDirectory(s.pendingDirectory)
}

// loadReceipts deletes corrupt and temporary files, and returns the receipts in ascending order of height.
func (s *store) loadReceipts() (receipts []receipt, err error) {
	files, err := os.ReadDir(s.receiptDirectory)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		path := filepath.Join(s.receiptDirectory, file.Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		decoded, err := decodeReceipt(content)
		if err == nil && file.Name() == getBlockID(decoded.header).formatName() {
			receipts = append(receipts, decoded)
			continue
		}
		s.logger.Warn("deleting a corrupt or unfinished receipt", "path", path)
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	// The previous process may have ended between a rename and its fsync.
	return receipts, atomicfile.SyncDirectory(s.receiptDirectory)
}

func (s *store) getBlockPath(file blockFile) string {
	name := file.formatName()
	if !file.key.isZero() {
		name += "-" + hex.EncodeToString(file.key[:])
	}
	return filepath.Join(s.pendingDirectory, name+blockSuffix)
}

func (s *store) getKeyListPath(id blockID) string {
	return filepath.Join(s.pendingDirectory, id.formatName()+keyListSuffix)
}

func (s *store) getReceiptPath(id blockID) string {
	return filepath.Join(s.receiptDirectory, id.formatName())
}

// loadKeyList returns the keys that joined a pending block. It ignores a corrupt file.
func (s *store) loadKeyList(id blockID) ([]keyDigest, error) {
	content, err := os.ReadFile(s.getKeyListPath(id))
	if err != nil {
		return nil, ignoreNotExist(err)
	}
	keys, err := decodeKeyList(content)
	if err != nil {
		s.logger.Warn("ignoring a corrupt list of idempotency keys", "path", s.getKeyListPath(id), "error", err)
		return nil, nil
	}
	return keys, nil
}

func parseBlockName(name string) (file blockFile, isBlock bool) {
	name, hasSuffix := strings.CutSuffix(name, blockSuffix)
	heightText, remainder, _ := strings.Cut(name, "-")
	hashText, keyText, _ := strings.Cut(remainder, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	hash, hashErr := header.ParseHash(hashText)
	key, keyErr := hex.DecodeString(keyText)
	file.blockID = blockID{height, hash}
	copy(file.key[:], key)
	return file, hasSuffix && errors.Join(heightErr, hashErr, keyErr) == nil
}

func (s *store) createUploadFile() (*os.File, error) {
	return os.CreateTemp(s.pendingDirectory, uploadPrefix)
}

// commitUpload durably binds a synced upload file to a height and header hash.
func (s *store) commitUpload(uploadPath string, file blockFile) error {
	if err := os.Rename(uploadPath, s.getBlockPath(file)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.pendingDirectory)
}

// removeBlockFile deletes a block file and its key list. Its height must be recorded elsewhere.
func (s *store) removeBlockFile(file blockFile) error {
	if err := ignoreNotExist(os.Remove(s.getBlockPath(file))); err != nil {
		return err
	}
	return ignoreNotExist(os.Remove(s.getKeyListPath(file.blockID)))
}

// removeAllFiles deletes a block and its receipt, and keeps its height from being reused.
func (s *store) removeAllFiles(file blockFile) error {
	if err := s.lastHeight.raiseHeight(file.Height); err != nil {
		return err
	}
	// A block file that outlived its receipt would be restored as a block whose receipt was never sent.
	if err := errors.Join(s.removeBlockFile(file), atomicfile.SyncDirectory(s.pendingDirectory)); err != nil {
		return err
	}
	return ignoreNotExist(os.Remove(s.getReceiptPath(file.blockID)))
}
