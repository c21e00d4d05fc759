package service

import (
	"bytes"
	"cmp"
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
	return markedDirectory{l.path}.claim(network, owner)
}

// markedDirectory is a locked directory, or one below it.
type markedDirectory struct{ path string }

// IsClaimed reports whether the directory at path has a marker.
func IsClaimed(path string) bool {
	_, err := os.Stat(markedDirectory{path}.getMarkerPath())
	return err == nil
}

// claimDirectory is DirectoryLock.Claim, and creates the directory durably if needed.
func claimDirectory(path string, network *roster.Network, owner string) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		parent := filepath.Dir(path)
		if err := cmp.Or(os.MkdirAll(path, 0o700), atomicfile.SyncDirectory(parent), atomicfile.SyncDirectory(filepath.Dir(parent))); err != nil {
			return fmt.Errorf("create data directory: %w", err)
		}
	}
	return cmp.Or(atomicfile.RemoveTemporaryFiles(path), markedDirectory{path}.claim(network, owner))
}

func (d markedDirectory) claim(network *roster.Network, owner string) error {
	expected := directoryMarker{
		Version:     directoryVersion,
		NetworkName: network.Name,
		NetworkID:   hex.EncodeToString(network.ID[:]),
		Owner:       owner,
	}
	data, err := os.ReadFile(d.getMarkerPath())
	if errors.Is(err, fs.ErrNotExist) {
		return d.writeMarker(expected)
	}
	if err != nil {
		return err
	}
	var actual directoryMarker
	err = json.Unmarshal(data, &actual)
	isIncomplete := len(actual.NetworkID) != len(expected.NetworkID) || actual.Owner == ""
	switch {
	case err != nil, actual.Version == 0, actual.Version == expected.Version && isIncomplete:
		return d.repairMarker(data, expected)
	case actual.Version != expected.Version:
		return fmt.Errorf("data directory %s has format version %d, expected %d", d.path, actual.Version, expected.Version)
	case actual.NetworkID != expected.NetworkID:
		return fmt.Errorf("data directory %s belongs to network %q (ID %s), not to network %q (ID %s); "+
			"if it does belong to this network, %s is damaged: delete that file and start again",
			d.path, actual.NetworkName, actual.NetworkID, expected.NetworkName, expected.NetworkID, d.getMarkerPath())
	case actual.Owner != expected.Owner:
		return fmt.Errorf("data directory %s belongs to node %s, not to node %s", d.path, actual.Owner, expected.Owner)
	}
	return nil
}

func (d markedDirectory) getMarkerPath() string { return filepath.Join(d.path, markerFileName) }

func (d markedDirectory) writeMarker(marker directoryMarker) error {
	data, err := json.Marshal(marker)
	if err != nil {
		return err
	}
	return atomicfile.Write(d.getMarkerPath(), append(data, '\n'), 0o600)
}

// repairMarker replaces a corrupt marker if that cannot adopt another node's data: corruptData
// still names the expected network and owner, or the directory holds no data.
func (d markedDirectory) repairMarker(corruptData []byte, expected directoryMarker) error {
	files, err := os.ReadDir(d.path)
	if err != nil {
		return err
	}
	hasData := slices.ContainsFunc(files, func(file fs.DirEntry) bool {
		return file.Name() != lockFileName && file.Name() != markerFileName
	})
	namesNetwork := bytes.Contains(corruptData, []byte(expected.NetworkID))
	namesOwner := bytes.Contains(corruptData, []byte(strconv.Quote(expected.Owner)))
	if !hasData || namesNetwork && namesOwner {
		return d.writeMarker(expected)
	}
	return fmt.Errorf("data directory marker %s is malformed: if the directory belongs to node %s of network %q, "+
		"delete that file and start again; otherwise use another --data-dir",
		d.getMarkerPath(), expected.Owner, expected.NetworkName)
}
