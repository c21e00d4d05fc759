package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"os"
	"time"
)

// The layout of version 2 of bbolt's file format, in the machine's byte order.
const (
	pageHeaderSize   = 16 // page ID (8), type (2), element count (2), overflow page count (4)
	elementSize      = 16
	bucketHeaderSize = 16 // root page ID (8), or 0 if the page follows inline; sequence (8)
	metaChecksumEnd  = pageHeaderSize + 64

	branchPageType   = 0x01
	leafPageType     = 0x02
	freelistPageType = 0x10
	// A freelist page with this element count begins with the actual count.
	largeFreelistCount = 0xFFFF

	readSize = 256 << 10
)

var pageOrder = binary.NativeEndian

// pageVerifier checks the structure of a bbolt file. bbolt trusts it, so a flipped bit can cause
// an unbounded recursion or allocation, which no recover survives, or free a page that is in use.
type pageVerifier struct {
	file     *os.File
	pageSize uint64
	isUsed   []bool   // by page ID
	buffers  [][]byte // for the next reads
}

// verifyPages returns errCorrupt unless the file at path is absent, empty or well-formed.
// A read error counts as corruption only if it lasts.
func verifyPages(path string) error {
	const retryCount, retryDelay = 5, time.Second
	err := verifyPagesOnce(path)
	for range retryCount {
		if !errors.Is(err, errCorrupt) || !isSystemError(err) {
			break
		}
		time.Sleep(retryDelay)
		err = verifyPagesOnce(path)
	}
	return err
}

func verifyPagesOnce(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	// A sequential read fills the page cache faster than the traversal would.
	size, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{file}, make([]byte, readSize))
	if err == nil {
		err = (&pageVerifier{file: file}).verifyFile(uint64(size))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return nil
}

// readMeta returns the fields of the meta page at offset, or nil if its checksum is wrong.
func (v *pageVerifier) readMeta(offset uint64) []byte {
	page := make([]byte, metaChecksumEnd)
	if _, err := v.file.ReadAt(page, int64(offset)); err != nil {
		return nil
	}
	meta, checksum := page[pageHeaderSize:len(page)-8], fnv.New64a()
	checksum.Write(meta)
	if checksum.Sum64() != pageOrder.Uint64(page[len(page)-8:]) {
		return nil
	}
	return meta
}

func (v *pageVerifier) verifyFile(fileSize uint64) error {
	const pageSizeOffset, rootOffset, freelistOffset, pageCountOffset, transactionOffset = 8, 16, 32, 40, 48
	if fileSize == 0 {
		return nil
	}
	meta := v.readMeta(0)
	if v.pageSize = uint64(os.Getpagesize()); meta != nil {
		v.pageSize = uint64(pageOrder.Uint32(meta[pageSizeOffset:]))
	}
	second := v.readMeta(v.pageSize)
	if meta == nil || second != nil && pageOrder.Uint64(second[transactionOffset:]) > pageOrder.Uint64(meta[transactionOffset:]) {
		meta = second
	}
	if meta == nil {
		return errors.New("both meta pages are invalid")
	}
	pageCount := pageOrder.Uint64(meta[pageCountOffset:])
	if pageCount*v.pageSize > fileSize {
		return fmt.Errorf("file size %d is less than %d pages", fileSize, pageCount)
	}
	v.isUsed = make([]bool, pageCount)
	if err := errors.Join(v.claimPages(0, 2), v.verifyFreelist(pageOrder.Uint64(meta[freelistOffset:]))); err != nil {
		return err
	}
	_, err := v.verifyTree(pageOrder.Uint64(meta[rootOffset:]), true)
	return err
}

func (v *pageVerifier) claimPages(firstID, count uint64) error {
	for offset := range count {
		id := firstID + offset
		if id >= uint64(len(v.isUsed)) || v.isUsed[id] {
			return fmt.Errorf("page %d is beyond the file's %d pages or is referenced twice", id, len(v.isUsed))
		}
		v.isUsed[id] = true
	}
	return nil
}

// readPage claims and returns a page with its overflow pages.
func (v *pageVerifier) readPage(id uint64) ([]byte, error) {
	if err := v.claimPages(id, 1); err != nil {
		return nil, err
	}
	var page []byte
	if last := len(v.buffers) - 1; last >= 0 {
		page, v.buffers = v.buffers[last][:v.pageSize], v.buffers[:last]
	} else {
		page = make([]byte, v.pageSize)
	}
	if _, err := v.file.ReadAt(page, int64(id*v.pageSize)); err != nil {
		return nil, err
	}
	if stored := pageOrder.Uint64(page); stored != id {
		return nil, fmt.Errorf("page %d has ID %d", id, stored)
	}
	overflowCount := uint64(pageOrder.Uint32(page[12:]))
	if err := v.claimPages(id+1, overflowCount); err != nil {
		return nil, err
	}
	page = append(page, make([]byte, overflowCount*v.pageSize)...)
	_, err := v.file.ReadAt(page[v.pageSize:], int64((id+1)*v.pageSize))
	return page, err
}

func decodePageHeader(page []byte) (pageType uint16, elementCount uint64) {
	return pageOrder.Uint16(page[8:]), uint64(pageOrder.Uint16(page[10:]))
}

func (v *pageVerifier) verifyFreelist(id uint64) error {
	page, err := v.readPage(id)
	if err != nil {
		return err
	}
	pageType, count := decodePageHeader(page)
	ids := page[pageHeaderSize:]
	if count == largeFreelistCount {
		count, ids = pageOrder.Uint64(ids), ids[8:]
	}
	if pageType != freelistPageType || count > uint64(len(ids)/8) {
		return fmt.Errorf("freelist page %d has type %#x and %d elements", id, pageType, count)
	}
	for index := uint64(0); index < count && err == nil; index++ {
		err = v.claimPages(pageOrder.Uint64(ids[8*index:]), 1)
	}
	return err
}

// verifyTree returns the lowest key below a page, which is valid until the next read.
// holdsBuckets selects the tree whose values are buckets.
func (v *pageVerifier) verifyTree(id uint64, holdsBuckets bool) (firstKey []byte, err error) {
	page, err := v.readPage(id)
	if err == nil {
		firstKey, err = v.verifyElements(page, holdsBuckets)
		v.buffers = append(v.buffers, page)
	}
	if err != nil {
		return nil, fmt.Errorf("page %d: %w", id, err)
	}
	return firstKey, nil
}

func (v *pageVerifier) verifyElements(page []byte, holdsBuckets bool) (firstKey []byte, err error) {
	pageType, count := decodePageHeader(page)
	verifyElement := v.verifyLeafElement
	if pageType == branchPageType && count > 0 {
		verifyElement = v.verifyBranchElement
	} else if pageType != leafPageType {
		return nil, fmt.Errorf("type %#x with %d elements is not a node", pageType, count)
	}
	if pageHeaderSize+count*elementSize > uint64(len(page)) {
		return nil, fmt.Errorf("%d elements exceed %d bytes", count, len(page))
	}
	var previousKey []byte
	for index := range count {
		key, err := verifyElement(page[pageHeaderSize+index*elementSize:], holdsBuckets)
		if err != nil {
			return nil, err
		}
		if bytes.Compare(previousKey, key) >= 0 {
			return nil, fmt.Errorf("key %d is out of order", index)
		}
		if previousKey = key; index == 0 {
			firstKey = key
		}
	}
	return firstKey, nil
}

// sliceElementData takes element with the rest of its page, and an offset from the element's start.
func sliceElementData(element []byte, offset, size uint64) ([]byte, error) {
	if offset+size > uint64(len(element)) {
		return nil, fmt.Errorf("%d bytes at offset %d exceed the page", size, offset)
	}
	return element[offset : offset+size], nil
}

// verifyBranchElement reads: key offset (4), key size (4), child page ID (8).
func (v *pageVerifier) verifyBranchElement(element []byte, holdsBuckets bool) ([]byte, error) {
	key, err := sliceElementData(element, uint64(pageOrder.Uint32(element)), uint64(pageOrder.Uint32(element[4:])))
	if err != nil {
		return nil, err
	}
	childKey, err := v.verifyTree(pageOrder.Uint64(element[8:]), holdsBuckets)
	if err == nil && childKey != nil && !bytes.Equal(key, childKey) {
		err = fmt.Errorf("branch key %x differs from its child's first key %x", key, childKey)
	}
	return key, err
}

// verifyLeafElement reads: 1 for a bucket or else 0 (4), key offset (4), key size (4), value size (4).
func (v *pageVerifier) verifyLeafElement(element []byte, holdsBuckets bool) ([]byte, error) {
	keySize := uint64(pageOrder.Uint32(element[8:]))
	data, err := sliceElementData(element, uint64(pageOrder.Uint32(element[4:])), keySize+uint64(pageOrder.Uint32(element[12:])))
	if err != nil {
		return nil, err
	}
	key, value := data[:keySize], data[keySize:]
	switch flags := pageOrder.Uint32(element); {
	case !holdsBuckets && flags == 0:
	case holdsBuckets && flags == 1 && len(value) == bucketHeaderSize:
		_, err = v.verifyTree(pageOrder.Uint64(value), false)
	case holdsBuckets && flags == 1 && len(value) >= bucketHeaderSize+pageHeaderSize && pageOrder.Uint64(value) == 0:
		_, err = v.verifyElements(value[bucketHeaderSize:], false)
	default:
		err = fmt.Errorf("element has flags %#x and a value of %d bytes", flags, len(value))
	}
	return key, err
}
