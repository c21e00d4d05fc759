package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// RollupRecord holds the height of a commitment that a client has read, and that is valid under the network file.
type RollupRecord struct {
	archive *Archive
	key     string
}

// GetRollupRecord returns the record that the gateways of a share.
func (a *Archive) GetRollupRecord() *RollupRecord {
	return &RollupRecord{a, fmt.Sprintf("%x/rollup", a.network.ID)}
}

// NewRollupRecordFile returns the record in the file at path, which need not exist.
func NewRollupRecordFile(path string, network *roster.Network) *RollupRecord {
	return &RollupRecord{New(Directory(filepath.Dir(path)), epoch.NewTracker(network)), filepath.Base(path)}
}

// WriteHeight replaces the record, unless ReadHeight returns a height in [1, height].
func (r *RollupRecord) WriteHeight(ctx context.Context, height uint64) error {
	if stored := r.ReadHeight(ctx); stored != 0 && stored <= height {
		return nil
	}
	hash, err := altda.ComputeValidityHash(r.archive.network)
	if err != nil {
		return err
	}
	content := append(binary.BigEndian.AppendUint64([]byte{formatVersion}, height), hash...)
	return r.archive.store.WriteObject(ctx, r.key, wire.AppendChecksum(content))
}

// ReadHeight returns 0 unless it can read a record with the network file's validity hash.
func (r *RollupRecord) ReadHeight(ctx context.Context) (height uint64) {
	const maxSize = 128
	var hash string
	readErr := r.archive.readRecord(ctx, r.key, maxSize, func(content []byte) error {
		reader := wire.NewCheckedReader(content)
		reader.ExpectVersion(formatVersion)
		height, hash = reader.ReadUint64(), string(reader.ReadRemaining())
		return reader.Finish()
	})
	if expected, err := altda.ComputeValidityHash(r.archive.network); err != nil || readErr != nil || hash != expected {
		return 0
	}
	return height
}
