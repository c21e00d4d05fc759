package service

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/gofrs/flock"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	lockFileName     = "LOCK"
	markerFileName   = "dasnet.json"
	directoryVersion = 1
)

// DirectoryLock is one process's exclusive use of a data directory. The
// operating system releases it if the process dies.
type DirectoryLock struct {
	path string
	file *flock.Flock
}

// LockDirectory creates the directory path if needed and locks it.
func LockDirectory(path string) (*DirectoryLock, error) {
	if path == "" {
		return nil, errors.New("data directory path is empty")
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	file := flock.New(filepath.Join(path, lockFileName))
	locked, err := file.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	}
	if !locked {
		return nil, fmt.Errorf("data directory %s is already in use by another process", path)
	}
	if err := atomicfile.RemoveTemporaryFiles(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &DirectoryLock{path: path, file: file}, nil
}

// Close releases the lock. It is idempotent.
func (l *DirectoryLock) Close() error { return l.file.Close() }

// directoryMarker records whose data a directory holds.
type directoryMarker struct {
	Version     int    `json:"version"`
	NetworkName string `json:"network_name"`
	NetworkID   string `json:"network_id"`
	Owner       string `json:"owner"`
}

// Claim marks an unmarked directory as the data of owner, such as "storage-7"
// or "light", in network. It fails if the directory is marked otherwise.
func (l *DirectoryLock) Claim(network *roster.Network, owner string) error {
	expected := directoryMarker{
		Version:     directoryVersion,
		NetworkName: network.Name,
		NetworkID:   hex.EncodeToString(network.ID[:]),
		Owner:       owner,
	}
	data, err := os.ReadFile(l.getMarkerPath())
	if errors.Is(err, fs.ErrNotExist) {
		return l.writeMarker(expected)
	}
	if err != nil {
		return err
	}
	var actual directoryMarker
	err = json.Unmarshal(data, &actual)
	isIncomplete := len(actual.NetworkID) != len(expected.NetworkID) || actual.Owner == ""
	switch {
	case err != nil, actual.Version == 0, actual.Version == expected.Version && isIncomplete:
		return l.repairMarker(data, expected)
	case actual.Version != expected.Version:
		return fmt.Errorf("data directory %s has format version %d, expected %d", l.path, actual.Version, expected.Version)
	case actual.NetworkID != expected.NetworkID:
		return fmt.Errorf("data directory %s belongs to network %q (ID %s), not to network %q (ID %s); "+
			"if it does belong to this network, %s is damaged: delete that file and start again",
			l.path, actual.NetworkName, actual.NetworkID, expected.NetworkName, expected.NetworkID, l.getMarkerPath())
	case actual.Owner != expected.Owner:
		return fmt.Errorf("data directory %s belongs to node %s, not to node %s", l.path, actual.Owner, expected.Owner)
	}
	return nil
}

func (l *DirectoryLock) getMarkerPath() string { return filepath.Join(l.path, markerFileName) }

func (l *DirectoryLock) writeMarker(marker directoryMarker) error {
	data, err := json.Marshal(marker)
	if err != nil {
		return err
	}
	return atomicfile.Write(l.getMarkerPath(), append(data, '\n'), 0o600)
}

// repairMarker replaces a corrupt marker if that cannot adopt another node's data: corruptData
// still names the expected network and owner, or the directory holds no data.
func (l *DirectoryLock) repairMarker(corruptData []byte, expected directoryMarker) error {
	files, err := os.ReadDir(l.path)
	if err != nil {
		return err
	}
	hasData := slices.ContainsFunc(files, func(file fs.DirEntry) bool {
		return file.Name() != lockFileName && file.Name() != markerFileName
	})
	namesNetwork := bytes.Contains(corruptData, []byte(expected.NetworkID))
	namesOwner := bytes.Contains(corruptData, []byte(strconv.Quote(expected.Owner)))
	if !hasData || namesNetwork && namesOwner {
		return l.writeMarker(expected)
	}
	return fmt.Errorf("data directory marker %s is malformed: if the directory belongs to node %s of network %q, "+
		"delete that file and start again; otherwise use another --data-dir",
		l.getMarkerPath(), expected.Owner, expected.NetworkName)
}
