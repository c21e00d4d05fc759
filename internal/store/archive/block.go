package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	heightsPerDirectory = 10_000
	// maxPreambleSize bounds the bytes that precede the block in its object.
	maxPreambleSize = 1 + header.MaxSize + 4 + header.MaxCertificateSize
)

// Block is the verified content of an object. The header's Signature is not verified,
// and is zero if the header came from a commitment.
type Block struct {
	Header      header.Header
	Certificate header.Certificate
	Data        []byte
	// Roots is set when Data is verified.
	Roots *square.RootList
}

// Object is an encoded block.
type Object struct {
	id      altda.BlockID
	content []byte
}

// NewObject encodes the verified block of h, with a storage certificate or a joint certificate.
func NewObject(h header.Header, certificate header.Certificate, block []byte) Object {
	return Object{altda.GetBlockID(h), append(encodePreamble(h, certificate), block...)}
}

func encodePreamble(h header.Header, certificate header.Certificate) []byte {
	return wire.AppendVariable(h.Append([]byte{formatVersion}), certificate)
}

func (a *Archive) formatHeightPrefix(height uint64) string {
	return fmt.Sprintf("%x/%012d/%016d", a.network.ID, height/heightsPerDirectory, height)
}

func (a *Archive) formatBlockKey(id altda.BlockID) string {
	return a.formatHeightPrefix(id.Height) + "-" + id.Hash.String()
}

// WriteBlock stores object, after the links under which a reader verifies it.
func (a *Archive) WriteBlock(ctx context.Context, object Object) error {
	if err := a.SaveLinks(ctx); err != nil {
		return err
	}
	return a.store.WriteObject(ctx, a.formatBlockKey(object.id), object.content)
}

// ReadBack returns nil if the store holds object, or another writer's valid object of the same block. It buffers neither unless they differ.
func (a *Archive) ReadBack(ctx context.Context, object Object) error {
	err := a.readObject(ctx, a.formatBlockKey(object.id), func(content io.Reader) error {
		expected := comparingWriter{object.content}
		if _, err := io.Copy(&expected, content); err != nil || len(expected.remaining) == 0 {
			return err
		}
		return errOtherContent
	})
	if errors.Is(err, errOtherContent) {
		_, err = a.ReadCertifiedBlock(ctx, object.id)
	}
	return err
}

// CheckObjectSize returns nil if the block of h has an object of the right size, which it does not verify.
// It reads the object's preamble only if that size is not the one with certificate.
func (a *Archive) CheckObjectSize(ctx context.Context, h header.Header, certificate header.Certificate) error {
	id := altda.GetBlockID(h)
	getExpectedSize := func() int64 { return int64(len(encodePreamble(h, certificate)) + h.Commitment.BlockLength) }
	size, err := a.store.GetObjectSize(ctx, a.formatBlockKey(id))
	if err != nil || size == getExpectedSize() {
		return err
	}
	if size == 0 {
		return fs.ErrNotExist
	}
	if _, certificate, err = a.ReadHeader(ctx, id); err == nil && size != getExpectedSize() {
		err = fmt.Errorf("%w %s: it has %d bytes, expected %d", ErrCorrupt, a.formatBlockKey(id), size, getExpectedSize())
	}
	return err
}

// ReadHeader returns a block's header and its verified certificate, as in Block.
func (a *Archive) ReadHeader(ctx context.Context, id altda.BlockID) (header.Header, header.Certificate, error) {
	block, err := a.readBlock(ctx, id, verifiesCertificate)
	return block.Header, block.Certificate, err
}

// ReadBlock returns the block of a verified header after recomputing its commitment. Its Certificate is not verified.
func (a *Archive) ReadBlock(ctx context.Context, h header.Header) (Block, error) {
	return a.readBlock(ctx, altda.GetBlockID(h), verifiesData)
}

// ReadCertifiedBlock makes the checks of both ReadHeader and ReadBlock with one read.
func (a *Archive) ReadCertifiedBlock(ctx context.Context, id altda.BlockID) (Block, error) {
	return a.readBlock(ctx, id, verifiesCertificate|verifiesData)
}

type blockChecks uint8

const (
	verifiesCertificate blockChecks = 1 << iota
	verifiesData
)

func (a *Archive) readBlock(ctx context.Context, id altda.BlockID, checks blockChecks) (block Block, err error) {
	err = a.readObject(ctx, a.formatBlockKey(id), func(object io.Reader) error {
		content, err := removeChunkFraming(object)
		if err != nil {
			return err
		}
		start, err := io.ReadAll(io.LimitReader(content, int64(maxPreambleSize)))
		if err != nil {
			return err
		}
		if block, err = decodePreamble(start, id); err != nil {
			return err
		}
		if checks&verifiesCertificate != 0 {
			err = a.verifyCertificate(ctx, block)
		}
		if err != nil || checks&verifiesData == 0 {
			return err
		}
		if block.Data, err = readRemainder(block.Data, content, block.Header.Commitment.BlockLength); err != nil {
			return err
		}
		return a.verifyData(ctx, &block)
	})
	if err != nil {
		return Block{}, err
	}
	return block, nil
}

// decodePreamble returns the bytes that follow the preamble as Data.
func decodePreamble(start []byte, id altda.BlockID) (Block, error) {
	reader := wire.NewReader(start)
	reader.ExpectVersion(formatVersion)
	block := Block{Header: header.Read(reader), Certificate: reader.ReadVariable(header.MaxCertificateSize), Data: reader.ReadRemaining()}
	if actual := altda.GetBlockID(block.Header); actual != id {
		reader.Fail(fmt.Errorf("it holds header %s of height %d", actual.Hash, actual.Height))
	}
	return block, reader.Finish()
}

// readRemainder returns start followed by the content of reader, which must have length bytes together.
func readRemainder(start []byte, reader io.Reader, length int) ([]byte, error) {
	data := append(make([]byte, 0, length+1), start...)
	for len(data) <= length {
		count, err := reader.Read(data[len(data):cap(data)])
		switch data = data[:len(data)+count]; {
		case err != nil && !errors.Is(err, io.EOF):
			return nil, err
		case err != nil && len(data) < length:
			return nil, fmt.Errorf("its block ends after %d of %d bytes", len(data), length)
		case err != nil && len(data) == length:
			return data, nil
		}
	}
	return nil, fmt.Errorf("its block exceeds the header's %d bytes", length)
}

func (a *Archive) verifyCertificate(ctx context.Context, block Block) error {
	network, err := a.findHeaderNetwork(ctx, block.Header)
	if err != nil {
		return err
	}
	return block.Certificate.Verify(network, block.Header.Hash())
}

func (a *Archive) verifyData(ctx context.Context, block *Block) error {
	if err := a.extendingBytes.Acquire(ctx, int64(len(block.Data))); err != nil {
		return err
	}
	defer a.extendingBytes.Release(int64(len(block.Data)))
	extended, err := block.Header.Commitment.Extend(block.Data)
	if err == nil {
		block.Roots = extended.RootList()
		extended.Release()
	}
	return err
}

// RemoveInterruptedWrites deletes what the writes that a crash interrupted before cutoff have left in the store.
func (a *Archive) RemoveInterruptedWrites(ctx context.Context, cutoff time.Time) error {
	return a.store.RemoveInterruptedWrites(ctx, fmt.Sprintf("%x", a.network.ID), cutoff)
}
