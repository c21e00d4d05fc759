package archive

import (
	"context"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const maxRosterRecordSize = 1024

func (a *Archive) formatRosterKey() string { return fmt.Sprintf("%x/roster", a.network.ID) }

// WriteRoster records the keys and the legacy_commitments of the network file, under which the blocks are valid.
func (a *Archive) WriteRoster(ctx context.Context) error {
	content := append(a.network.ComputeDigest().Append([]byte{formatVersion}), a.network.LegacyCommitments...)
	return a.store.WriteObject(ctx, a.formatRosterKey(), wire.AppendChecksum(content))
}

// CheckRoster returns an error that wraps roster.ErrMismatch if the network file contradicts the record of
// WriteRoster. isCurrent is false if the file has pinned a list of legacy commitments since then.
func (a *Archive) CheckRoster(ctx context.Context) (isCurrent bool, err error) {
	var digest roster.Digest
	var legacyCommitments string
	if err := a.readRecord(ctx, a.formatRosterKey(), maxRosterRecordSize, func(content []byte) error {
		reader := wire.NewCheckedReader(content)
		reader.ExpectVersion(formatVersion)
		digest, legacyCommitments = roster.ReadDigest(reader), string(reader.ReadRemaining())
		return reader.Finish()
	}); err != nil {
		return false, err
	}
	holder := "the archive object " + a.formatRosterKey()
	isCurrent = legacyCommitments == a.network.LegacyCommitments
	// A list is always deliberate, but "dasnet network create" writes NoLegacyCommitments by default.
	if !isCurrent && (legacyCommitments != "" || a.network.LegacyCommitments == roster.NoLegacyCommitments) {
		return false, fmt.Errorf("%w: %s has legacy_commitments = %q, and the local file has %q",
			roster.ErrMismatch, holder, legacyCommitments, a.network.LegacyCommitments)
	}
	return isCurrent, a.network.ComputeDigest().Compare(digest, holder)
}
