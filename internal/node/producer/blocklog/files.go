package blocklog

import (
	"bytes"
	"cmp"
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

// Names within the data directory.
const (
	PendingDirectoryName = "pending-v1"
	ReceiptDirectoryName = "receipts-v1"
	LastHeightName       = "last-height"
	oldDiskHeightName    = "old-disk-height"

	uploadPrefix  = "upload-"
	blockSuffix   = ".block"
	blobsSuffix   = ".blobs" // replaces blockSuffix for header.PayloadBlobs
	keyListSuffix = ".keys"
)

// files holds the blocks that have a height and no certificate yet, and the receipts of certified ones.
//
// Invariant: every height that was ever signed is at most the height of a
// durable block file or receipt, or the durable last height.
type files struct {
	pendingDirectory string
	receiptDirectory string
	logger           *slog.Logger
	rootEpoch        uint32 // omitted from the names of block files

	lastHeight heightFile
	// oldDiskHeight is the highest height whose receipt a process with a newer disk may have sent.
	oldDiskHeight heightFile
}

func openFiles(dataDirectory string, rootEpoch uint32, logger *slog.Logger) (*files, error) {
	f := &files{
		pendingDirectory: filepath.Join(dataDirectory, PendingDirectoryName),
		receiptDirectory: filepath.Join(dataDirectory, ReceiptDirectoryName),
		lastHeight:       heightFile{path: filepath.Join(dataDirectory, LastHeightName)},
		oldDiskHeight:    heightFile{path: filepath.Join(dataDirectory, oldDiskHeightName)},
		logger:           logger,
		rootEpoch:        rootEpoch,
	}
	for _, directory := range []string{f.pendingDirectory, f.receiptDirectory} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	if err := atomicfile.SyncDirectory(dataDirectory); err != nil {
		return nil, err
	}
	return f, errors.Join(f.lastHeight.loadHeight(logger), f.oldDiskHeight.loadHeight(logger))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// loadPendingBlocks deletes interrupted writes, and returns the blocks that have a file.
func (f *files) loadPendingBlocks() (blocks []*Block, err error) {
	if err := atomicfile.RemoveTemporaryFiles(f.pendingDirectory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(f.pendingDirectory)
	if err != nil {
		return nil, err
	}
	owners := map[string]*Block{} // by the path of the key list, which sorts after its block file
	for _, entry := range entries {
		path := filepath.Join(f.pendingDirectory, entry.Name())
		if block := f.parseBlockName(entry.Name()); block != nil {
			blocks, owners[f.getKeyListPath(block)] = append(blocks, block), block
		} else if owner := owners[path]; owner != nil {
			err = f.loadKeyList(owner)
		} else if strings.HasPrefix(entry.Name(), uploadPrefix) || strings.HasSuffix(path, keyListSuffix) {
			err = os.Remove(path)
		}
		if err != nil {
			return nil, err
		}
	}
	// The previous process may have ended between a rename and its fsync.
	return blocks, atomicfile.SyncDirectory(f.pendingDirectory)
}

// loadKeyList adds the keys that joined a block of version 1. It ignores a corrupt file.
func (f *files) loadKeyList(block *Block) error {
	content, err := os.ReadFile(f.getKeyListPath(block))
	if err != nil {
		return err
	}
	if block.keys, err = decodeKeyList(content); err != nil {
		f.logger.Warn("ignoring a corrupt list of idempotency keys", "path", f.getKeyListPath(block), "error", err)
		block.keys = nil
	}
	return nil
}

// loadReceipts deletes corrupt and temporary files, and returns the blocks that have a receipt, in ascending order of height.
func (f *files) loadReceipts() (blocks []*Block, err error) {
	entries, err := os.ReadDir(f.receiptDirectory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(f.receiptDirectory, entry.Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		decoded, err := decodeReceipt(content)
		if id := GetID(decoded.header); err == nil && entry.Name() == id.formatName() {
			block := newBlock(decoded.header)
			block.state, block.receipt, block.savedReceipt = StateCertified, decoded, decoded
			if len(decoded.sentOffsets) > 0 {
				block.state = StateDelivered
			}
			blocks = append(blocks, block)
			continue
		}
		f.logger.Warn("deleting a corrupt or unfinished receipt", "path", path)
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	// The previous process may have ended between a rename and its fsync.
	return blocks, atomicfile.SyncDirectory(f.receiptDirectory)
}

// getBlockPath names every field of the header that the bytes do not determine, so one rename makes them all durable.
// The file of a foreign block is deleted at a start, like an upload, and the next election learns its header again.
func (f *files) getBlockPath(block *Block) string {
	name := block.formatName()
	if block.isForeign {
		return filepath.Join(f.pendingDirectory, uploadPrefix+name)
	}
	if block.Term > 0 {
		name += fmt.Sprintf("-%x-%d", block.key[:], block.Term)
		if block.Epoch != f.rootEpoch {
			name += fmt.Sprintf("-%d", block.Epoch)
		}
	} else if block.key != (header.KeyDigest{}) {
		name += fmt.Sprintf("-%x", block.key[:])
	}
	if block.Format == header.PayloadBlobs {
		return filepath.Join(f.pendingDirectory, name+blobsSuffix)
	}
	return filepath.Join(f.pendingDirectory, name+blockSuffix)
}

// parseBlockName returns nil for the name of any other file.
func (f *files) parseBlockName(name string) *Block {
	suffix := filepath.Ext(name)
	format, hasSuffix := map[string]header.PayloadFormat{blockSuffix: header.PayloadRaw, blobsSuffix: header.PayloadBlobs}[suffix]
	fields := append(strings.Split(strings.TrimSuffix(name, suffix), "-"), "", "", "", "")
	height, heightErr := strconv.ParseUint(fields[0], 10, 64)
	hash, hashErr := header.ParseHash(fields[1])
	key, keyErr := hex.DecodeString(fields[2])
	term, termErr := strconv.ParseUint("0"+fields[3], 10, 64)
	epoch, epochErr := strconv.ParseUint(cmp.Or(fields[4], fmt.Sprint(f.rootEpoch)), 10, 32)
	if !hasSuffix || errors.Join(heightErr, hashErr, keyErr, termErr, epochErr) != nil {
		return nil
	}
	block := &Block{ID: ID{height, hash}, Epoch: uint32(epoch), Term: term, Format: format, state: StatePending, hasFile: true}
	copy(block.key[:], key)
	return block
}

func (f *files) getKeyListPath(block *Block) string {
	return filepath.Join(f.pendingDirectory, block.formatName()+keyListSuffix)
}

func (f *files) getReceiptPath(block *Block) string {
	return filepath.Join(f.receiptDirectory, block.formatName())
}

// commitUpload durably binds a synced upload file to the height and the header of block.
func (f *files) commitUpload(upload *Upload, block *Block) error {
	if err := os.Rename(upload.path, f.getBlockPath(block)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(f.pendingDirectory)
}

// saveReceipt requires block.fileMutex.
func (f *files) saveReceipt(block *Block, current receipt) error {
	content := current.encode()
	if block.savedReceipt.certificate != nil && bytes.Equal(content, block.savedReceipt.encode()) {
		return nil
	}
	block.savedReceipt = receipt{}
	if err := atomicfile.Write(f.getReceiptPath(block), content, 0o600); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	block.savedReceipt = current
	return nil
}

// removeBlockFile deletes a block file and its key list. Its height must be recorded elsewhere.
func (f *files) removeBlockFile(block *Block) error {
	if err := ignoreNotExist(os.Remove(f.getBlockPath(block))); err != nil {
		return err
	}
	return ignoreNotExist(os.Remove(f.getKeyListPath(block)))
}

// removeAllFiles deletes a block and its receipt. Its height must be recorded elsewhere.
func (f *files) removeAllFiles(block *Block) error {
	// A block file that outlived its receipt would be restored as a block whose receipt was never sent.
	if err := errors.Join(f.removeBlockFile(block), atomicfile.SyncDirectory(f.pendingDirectory)); err != nil {
		return err
	}
	return ignoreNotExist(os.Remove(f.getReceiptPath(block)))
}
