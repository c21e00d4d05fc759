// Package archive keeps certified blocks beyond retention in an untrusted object store.
// See docs/formats/settlement.md.
package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	formatVersion       = 1
	heightsPerDirectory = 10_000
	// maxPreambleSize bounds the bytes that precede the block in its object.
	maxPreambleSize = 1 + header.MaxSize + 4 + header.MaxCertificateSize
	maxProgressSize = 32 << 20
)

// ErrCorrupt marks an object that is invalid, or that an available store cannot read.
var ErrCorrupt = errors.New("corrupt archive object")

// Archive is one network's part of a Store. It is safe for concurrent use.
// Reading an absent object returns an error that wraps fs.ErrNotExist.
type Archive struct {
	store   Store
	network *roster.Network
}

// New returns the Archive of network in store.
func New(store Store, network *roster.Network) *Archive { return &Archive{store, network} }

func (a *Archive) formatBlockKey(id altda.BlockID) string {
	return fmt.Sprintf("%x/%012d/%016d-%s", a.network.ID, id.Height/heightsPerDirectory, id.Height, id.Hash)
}

func (a *Archive) formatProgressKey() string { return fmt.Sprintf("%x/progress", a.network.ID) }

// WriteBlock stores the verified block of h, with a storage certificate or a joint certificate.
func (a *Archive) WriteBlock(ctx context.Context, h header.Header, certificate header.Certificate, block []byte) error {
	return a.store.WriteObject(ctx, a.formatBlockKey(altda.GetBlockID(h)), append(encodePreamble(h, certificate), block...))
}

// HasBlock reports whether the block of h has an object of the right size, which it does not verify.
// It reads the object's preamble only if that size is not the one with certificate.
func (a *Archive) HasBlock(ctx context.Context, h header.Header, certificate header.Certificate) (bool, error) {
	id := altda.GetBlockID(h)
	size, err := a.store.GetObjectSize(ctx, a.formatBlockKey(id))
	preambleSize := size - int64(h.Commitment.BlockLength)
	if err != nil || preambleSize <= 0 {
		return false, err
	}
	if preambleSize != int64(len(encodePreamble(h, certificate))) {
		_, certificate, err = a.ReadHeader(ctx, id)
	}
	return err == nil && preambleSize == int64(len(encodePreamble(h, certificate))), err
}

func encodePreamble(h header.Header, certificate header.Certificate) []byte {
	return wire.AppendVariable(h.Append([]byte{formatVersion}), certificate)
}

// ReadHeader returns a block's header and its verified certificate. The header's Signature is not verified.
func (a *Archive) ReadHeader(ctx context.Context, id altda.BlockID) (h header.Header, certificate header.Certificate, err error) {
	err = a.readObject(ctx, a.formatBlockKey(id), maxPreambleSize, func(content []byte) error {
		if h, certificate, _, err = decodeBlock(content, id); err != nil {
			return err
		}
		return certificate.Verify(a.network, id.Hash)
	})
	return h, certificate, err
}

// ReadBlock returns the block of a verified header after recomputing its commitment.
func (a *Archive) ReadBlock(ctx context.Context, h header.Header) ([]byte, error) {
	return a.readBlock(ctx, h, false)
}

// VerifyObject makes the checks of both ReadHeader and ReadBlock with one read of the object of h.
func (a *Archive) VerifyObject(ctx context.Context, h header.Header) error {
	_, err := a.readBlock(ctx, h, true)
	return err
}

func (a *Archive) readBlock(ctx context.Context, h header.Header, verifiesCertificate bool) (block []byte, err error) {
	id, maxSize := altda.GetBlockID(h), maxPreambleSize+h.Commitment.BlockLength
	err = a.readObject(ctx, a.formatBlockKey(id), maxSize, func(content []byte) error {
		_, certificate, stored, err := decodeBlock(content, id)
		if err == nil && verifiesCertificate {
			err = certificate.Verify(a.network, id.Hash)
		}
		if err != nil {
			return err
		}
		extended, err := h.Commitment.Extend(stored)
		if err != nil {
			return err
		}
		extended.Release()
		block = stored
		return nil
	})
	return block, err
}

func decodeBlock(content []byte, id altda.BlockID) (header.Header, header.Certificate, []byte, error) {
	reader := wire.NewReader(content)
	reader.ExpectVersion(formatVersion)
	h, certificate, block := header.Read(reader), reader.ReadVariable(header.MaxCertificateSize), reader.ReadRemaining()
	if actual := altda.GetBlockID(h); actual != id {
		reader.Fail(fmt.Errorf("it holds header %s of height %d", actual.Hash, actual.Height))
	}
	return h, certificate, block, reader.Finish()
}

// readObject passes the first maxSize bytes of an object to decode, whose error becomes ErrCorrupt.
func (a *Archive) readObject(ctx context.Context, key string, maxSize int, decode func(content []byte) error) error {
	object, err := a.store.OpenObject(ctx, key)
	if err != nil {
		return err
	}
	defer object.Close()
	content, err := io.ReadAll(io.LimitReader(object, int64(maxSize)))
	if errors.Is(err, ErrUnavailable) {
		return fmt.Errorf("read archive object %s: %w", key, err)
	}
	if err == nil {
		err = decode(content)
	}
	if err != nil {
		return fmt.Errorf("%w %s: %w", ErrCorrupt, key, err)
	}
	return nil
}

// RemoveInterruptedWrites deletes what the writes that a crash interrupted before cutoff have left in the store.
func (a *Archive) RemoveInterruptedWrites(ctx context.Context, cutoff time.Time) error {
	return a.store.RemoveInterruptedWrites(ctx, fmt.Sprintf("%x", a.network.ID), cutoff)
}

// Progress states that each height below NextHeight is archived, was pruned first, or is in
// MissingHeights. Only a restore falsifies that, so writers that share an archive may overwrite each other's.
type Progress struct {
	NextHeight     uint64
	MissingHeights []uint64
}

// WriteProgress replaces the stored Progress.
func (a *Archive) WriteProgress(ctx context.Context, progress Progress) error {
	appendHeight := func(height uint64, dst []byte) []byte { return binary.BigEndian.AppendUint64(dst, height) }
	content := wire.AppendList(appendHeight(progress.NextHeight, []byte{formatVersion}), progress.MissingHeights, appendHeight)
	return a.store.WriteObject(ctx, a.formatProgressKey(), wire.AppendChecksum(content))
}

// ReadProgress returns the stored Progress, or the zero Progress with an error.
func (a *Archive) ReadProgress(ctx context.Context) (progress Progress, err error) {
	err = a.readObject(ctx, a.formatProgressKey(), maxProgressSize, func(content []byte) error {
		reader := wire.NewCheckedReader(content)
		reader.ExpectVersion(formatVersion)
		progress.NextHeight = reader.ReadUint64()
		for range reader.ReadCount(8) {
			progress.MissingHeights = append(progress.MissingHeights, reader.ReadUint64())
		}
		return reader.Finish()
	})
	if err != nil {
		return Progress{}, err
	}
	return progress, nil
}
