// Package blob defines the index at the start of a block of blobs. See docs/formats/blobs.md.
//
// The index stores lengths, not offsets, so its blobs cannot overlap or leave a gap, and a set of blobs has one encoding.
package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	// MaxIndexSize bounds the length in bytes of an index.
	MaxIndexSize = 64 << 10
	// MaxNamespaceLength is in bytes.
	MaxNamespaceLength = 32
	// PreambleSize covers the version and the length of the index.
	PreambleSize = 1 + 4
	// EntrySize is what each blob adds to an index.
	EntrySize = 4 + len(header.KeyDigest{}) + len(ContentDigest{})
	// MaxCount bounds the number of blobs in a block.
	MaxCount = (MaxIndexSize - PreambleSize - groupOverhead - 1) / EntrySize

	indexVersion = 1
	// groupOverhead covers the length of a namespace and the count of its blobs.
	groupOverhead = 1 + 2
)

// ErrMalformed marks an index that gives every namespace no blobs.
var ErrMalformed = errors.New("malformed blob index")

// CheckNamespace returns an error unless namespace has 1 to 32 of the characters a-z, 0-9 and -.
func CheckNamespace(namespace string) error {
	isInvalid := func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-' }
	if namespace == "" || len(namespace) > MaxNamespaceLength || strings.ContainsFunc(namespace, isInvalid) {
		return fmt.Errorf("namespace %.40q must have 1 to %d of the characters a-z, 0-9 and -", namespace, MaxNamespaceLength)
	}
	return nil
}

// GetGroupSize returns what the first blob of namespace adds to an index, besides EntrySize.
func GetGroupSize(namespace string) int { return groupOverhead + len(namespace) }

// GetMaxLength returns the length of the largest blob of namespace that fits into a block of maxBlockLength bytes. It may be negative.
func GetMaxLength(namespace string, maxBlockLength int) int {
	return maxBlockLength - PreambleSize - GetGroupSize(namespace) - EntrySize
}

// ScopeKey returns the digest under which an index stores an idempotency key, which names one blob per namespace. Zero stays zero.
func ScopeKey(namespace string, key header.KeyDigest) header.KeyDigest {
	if key == (header.KeyDigest{}) {
		return key
	}
	return header.HashKey(namespace + "/" + string(key[:]))
}

// ContentDigest is a prefix of the SHA-256 of a blob. It lets a producer detect the reuse of a key. Readers ignore it.
type ContentDigest [8]byte

// HashContent returns the ContentDigest of data.
func HashContent(data []byte) ContentDigest {
	hash := sha256.Sum256(data)
	return ContentDigest(hash[:])
}

// Entry describes one blob.
type Entry struct {
	Namespace      string
	Offset, Length int
	// Key is the result of ScopeKey.
	Key     header.KeyDigest
	Content ContentDigest
}

// Index lists the blobs of a block by namespace and then by offset.
type Index []Entry

// EncodeIndex returns the encoding of index, and sets its offsets. The caller has sorted it by namespace, and keeps it within MaxIndexSize.
func EncodeIndex(index Index) []byte {
	encoded := make([]byte, PreambleSize, PreambleSize+len(index)*EntrySize)
	for remaining := index; len(remaining) > 0; {
		group := remaining.Select(remaining[0].Namespace)
		encoded = append(append(encoded, byte(len(group[0].Namespace))), group[0].Namespace...)
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(group)))
		for _, entry := range group {
			encoded = append(append(binary.BigEndian.AppendUint32(encoded, uint32(entry.Length)), entry.Key[:]...), entry.Content[:]...)
		}
		remaining = remaining[len(group):]
	}
	encoded[0] = indexVersion
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)))
	offset := len(encoded)
	for position := range index {
		index[position].Offset = offset
		offset += index[position].Length
	}
	return encoded
}

// GetRequiredLength returns how many of a block's first bytes decide the result of DecodeIndex. prefix has
// at least the first PreambleSize bytes of the block, or all of them.
func GetRequiredLength(prefix []byte, blockLength int) int {
	indexLength, err := readPreamble(prefix, blockLength)
	if err != nil {
		return min(PreambleSize, blockLength)
	}
	return indexLength
}

func readPreamble(prefix []byte, blockLength int) (indexLength int, err error) {
	reader := wire.NewReader(prefix)
	reader.ExpectVersion(indexVersion)
	length, limit := int64(reader.ReadUint32()), int64(min(MaxIndexSize, blockLength))
	if reader.Err() == nil && (length <= PreambleSize || length > limit) {
		return 0, fmt.Errorf("index length %d out of range (%d, %d]", length, PreambleSize, limit)
	}
	return int(length), reader.Err()
}

// DecodeIndex parses the index of a block of blockLength bytes that starts with prefix. The result depends on no byte
// beyond GetRequiredLength. The error wraps ErrMalformed, unless prefix is shorter than that.
func DecodeIndex(prefix []byte, blockLength int) (Index, error) {
	if requiredLength := GetRequiredLength(prefix, blockLength); len(prefix) < requiredLength {
		return nil, fmt.Errorf("prefix has %d bytes, and the blob index needs %d", len(prefix), requiredLength)
	}
	index, err := decodeGroups(prefix, blockLength)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return index, nil
}

func decodeGroups(prefix []byte, blockLength int) (Index, error) {
	offset, err := readPreamble(prefix, blockLength)
	if err != nil {
		return nil, err
	}
	reader, index := wire.NewReader(prefix[PreambleSize:offset]), make(Index, 0, offset/EntrySize)
	for previous := ""; reader.Len() > 0; {
		namespace, count := string(reader.ReadBytes(int(reader.ReadUint8()))), int(reader.ReadUint16())
		switch err := CheckNamespace(namespace); {
		case reader.Err() != nil:
			return nil, reader.Err()
		case err != nil:
			return nil, err
		case namespace <= previous:
			return nil, fmt.Errorf("namespace %q follows %q", namespace, previous)
		case count == 0 || count*EntrySize > reader.Len():
			return nil, fmt.Errorf("blob count %d of namespace %q out of range [1, %d]", count, namespace, reader.Len()/EntrySize)
		}
		for range count {
			length := int64(reader.ReadUint32())
			if length == 0 || length > int64(blockLength-offset) {
				return nil, fmt.Errorf("length %d of the blob at offset %d out of range [1, %d]", length, offset, blockLength-offset)
			}
			entry := Entry{Namespace: namespace, Offset: offset, Length: int(length)}
			reader.ReadInto(entry.Key[:])
			reader.ReadInto(entry.Content[:])
			index, offset = append(index, entry), offset+entry.Length
		}
		previous = namespace
	}
	if offset != blockLength {
		return nil, fmt.Errorf("the blobs end at offset %d, expected the block's length %d", offset, blockLength)
	}
	return index, nil
}

// Select returns the entries of namespace.
func (i Index) Select(namespace string) Index {
	start, _ := slices.BinarySearchFunc(i, namespace, func(entry Entry, target string) int { return strings.Compare(entry.Namespace, target) })
	end := start
	for end < len(i) && i[end].Namespace == namespace {
		end++
	}
	return i[start:end]
}

// GetRange returns the bytes that the entries cover together.
func (i Index) GetRange() (offset, length int) {
	if len(i) == 0 {
		return 0, 0
	}
	last := i[len(i)-1]
	return i[0].Offset, last.Offset + last.Length - i[0].Offset
}
