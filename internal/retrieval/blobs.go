package retrieval

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
)

const (
	blobProofVersion = 1
	// firstPrefixLength covers the index of 16 namespaces with 4 blobs each, which then takes one request.
	firstPrefixLength = 2 << 10
)

// RangeProver returns the result of Fetcher.FetchProvenRange for one block, which it has verified.
type RangeProver func(offset, length int) ([]byte, error)

// ProvenIndex is the verified blob index of a block. It is empty for a raw block and for a malformed index.
type ProvenIndex struct {
	blob.Index
	isMalformed  bool
	prefixLength int
	provenPrefix []byte
}

// ReadIndex downloads and verifies the whole index of the block of h.
func ReadIndex(h header.Header, prove RangeProver) (ProvenIndex, error) {
	if h.PayloadFormat != header.PayloadBlobs {
		return ProvenIndex{}, nil
	}
	for length := min(firstPrefixLength, h.Commitment.BlockLength); ; {
		proven, err := prove(0, length)
		if err != nil {
			return ProvenIndex{}, err
		}
		index, requiredLength, err := verifyIndex(h, length, proven)
		if requiredLength <= length {
			return index, err
		}
		length = requiredLength
	}
}

// verifyIndex fails if requiredLength exceeds prefixLength.
func verifyIndex(h header.Header, prefixLength int, proven []byte) (_ ProvenIndex, requiredLength int, err error) {
	prefix, err := rangeproof.VerifyRange(h.Commitment, 0, prefixLength, proven)
	if err != nil {
		return ProvenIndex{}, 0, err
	}
	index, err := blob.DecodeIndex(prefix, h.Commitment.BlockLength)
	isMalformed := errors.Is(err, blob.ErrMalformed)
	if isMalformed {
		err = nil
	}
	return ProvenIndex{index, isMalformed, prefixLength, proven}, blob.GetRequiredLength(prefix, h.Commitment.BlockLength), err
}

// ReadBlobs gets the blobs of namespace from prove, whose result it overwrites. certified is the block of the index.
func (p ProvenIndex) ReadBlobs(certified Entry, namespace string, prove RangeProver) (blob.List, error) {
	list := blob.List{
		Height: certified.Header.Height, HeaderHash: certified.Header.Hash(), Namespace: namespace,
		IsIndexMalformed: p.isMalformed, Blobs: []blob.Blob{},
	}
	list.Proof = wire.AppendVariable(certified.Header.Append([]byte{blobProofVersion}), certified.Certificate)
	list.Proof = wire.AppendVariable(binary.BigEndian.AppendUint32(list.Proof, uint32(p.prefixLength)), p.provenPrefix)
	entries := p.Select(namespace)
	offset, length := entries.GetRange()
	if length == 0 {
		return list, nil
	}
	proven, err := prove(offset, length)
	if err != nil {
		return blob.List{}, err
	}
	data, reader := proven[:0], wire.NewReader(proven) // The data moves toward the start, in place.
	for row := range rangeproof.SplitRows(certified.Header.Commitment.Geometry(), offset, length) {
		list.Proof = append(list.Proof, reader.ReadBytes(row.PrefixLength)...)
		data = append(data, reader.ReadBytes(row.DataLength)...)
		list.Proof = append(list.Proof, reader.ReadBytes(row.SuffixLength)...)
	}
	if err := reader.Finish(); err != nil {
		return blob.List{}, err
	}
	for _, entry := range entries {
		list.Blobs = append(list.Blobs, blob.Blob{Offset: entry.Offset, Length: entry.Length, Data: data[entry.Offset-offset:][:entry.Length:entry.Length]})
	}
	return list, nil
}

// VerifyBlobs checks every field of list against the header in its proof. verifyEntry authenticates that header first.
func VerifyBlobs(list blob.List, verifyEntry func(Entry) error) (Entry, error) {
	reader := wire.NewReader(list.Proof)
	reader.ExpectVersion(blobProofVersion)
	certified := Entry{Header: header.Read(reader), Certificate: slices.Clone(reader.ReadVariable(header.MaxCertificateSize))}
	prefixLength, provenPrefix, remainder := int(reader.ReadUint32()), reader.ReadVariable(2*blob.MaxIndexSize), reader.ReadRemaining()
	if err := errors.Join(reader.Finish(), blob.CheckNamespace(list.Namespace)); err != nil {
		return Entry{}, err
	}
	h := certified.Header
	if h.Height != list.Height || h.Hash() != list.HeaderHash {
		return Entry{}, fmt.Errorf("the proof is for header %s at height %d, expected %s at height %d", h.Hash(), h.Height, list.HeaderHash, list.Height)
	}
	var index ProvenIndex
	err := verifyEntry(certified)
	if err == nil && h.PayloadFormat == header.PayloadBlobs {
		index, _, err = verifyIndex(h, prefixLength, provenPrefix)
	} else if err == nil && (prefixLength != 0 || len(provenPrefix) != 0) {
		err = fmt.Errorf("the proof has an index, but the header has payload format %d", h.PayloadFormat)
	}
	if err == nil {
		err = index.verifyList(h, list, remainder)
	}
	if err != nil {
		return Entry{}, err
	}
	return certified, nil
}

// verifyList takes the proven cells of the namespace's range without the bytes of that range.
func (p ProvenIndex) verifyList(h header.Header, list blob.List, remainder []byte) error {
	entries := p.Select(list.Namespace)
	if len(entries) != len(list.Blobs) || p.isMalformed != list.IsIndexMalformed {
		return fmt.Errorf("namespace %q has %d blobs and malformed_index %t, expected %d and %t",
			list.Namespace, len(list.Blobs), list.IsIndexMalformed, len(entries), p.isMalformed)
	}
	for position, entry := range entries {
		if actual := list.Blobs[position]; actual.Offset != entry.Offset || actual.Length != entry.Length || len(actual.Data) != entry.Length {
			return fmt.Errorf("blob %d has offset %d, length %d and %d bytes, expected offset %d and length %d",
				position, actual.Offset, actual.Length, len(actual.Data), entry.Offset, entry.Length)
		}
	}
	offset, length := entries.GetRange()
	reader := wire.NewReader(remainder)
	if length == 0 {
		return reader.Finish()
	}
	var proven, data []byte // one row, and the rest of the current blob
	blobs := list.Blobs
	for row := range rangeproof.SplitRows(h.Commitment.Geometry(), offset, length) {
		proven = append(proven[:0], reader.ReadBytes(row.PrefixLength)...)
		for end := len(proven) + row.DataLength; len(proven) < end; {
			if len(data) == 0 {
				data, blobs = blobs[0].Data, blobs[1:]
			}
			count := min(len(data), end-len(proven))
			proven, data = append(proven, data[:count]...), data[count:]
		}
		proven = append(proven, reader.ReadBytes(row.SuffixLength)...)
		if err := cmp.Or(reader.Err(), rangeproof.CheckCells(h.Commitment, row.Cells, proven)); err != nil {
			return err
		}
	}
	return reader.Finish()
}
