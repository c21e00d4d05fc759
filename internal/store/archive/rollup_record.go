package archive

import (
	"bytes"
	"context"
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/altda"
)

func (a *Archive) formatRollupKey() string { return fmt.Sprintf("%x/rollup", a.network.ID) }

func (a *Archive) encodeRollupRecord() ([]byte, error) {
	hash, err := altda.ComputeValidityHash(a.network)
	return append([]byte{formatVersion}, hash...), err
}

// WriteRollupRecord records that a client has read a commitment that is valid under the network file.
func (a *Archive) WriteRollupRecord(ctx context.Context) error {
	content, err := a.encodeRollupRecord()
	if err != nil {
		return err
	}
	return a.store.WriteObject(ctx, a.formatRollupKey(), content)
}

// HasRollupRecord reports whether it can read a record of WriteRollupRecord with the network file's validity hash.
func (a *Archive) HasRollupRecord(ctx context.Context) (isEqual bool) {
	expected, err := a.encodeRollupRecord()
	if err == nil {
		err = a.readObject(ctx, a.formatRollupKey(), len(expected), func(content []byte) error {
			isEqual = bytes.Equal(content, expected)
			return nil
		})
	}
	return err == nil && isEqual
}
