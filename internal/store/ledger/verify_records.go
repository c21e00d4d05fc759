package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"

	"github.com/baltra/dasnet/internal/base/parallel"
)

// keyRangeCount ranges of header hashes are verified in parallel. It divides 256.
const keyRangeCount = 16

// indexDigest compares the index entries that the records imply with the stored ones, without a lookup for each.
// It is the difference of the sums of their hashes, which is 0 for equal sets, and otherwise with probability 2^-64.
type indexDigest struct {
	seed       maphash.Seed
	difference atomic.Uint64
}

func (d *indexDigest) hashEntry(bucketName, key, value []byte) uint64 {
	var hash maphash.Hash
	hash.SetSeed(d.seed)
	_, _ = hash.Write(bucketName)
	_, _ = hash.Write(key)
	_ = hash.WriteByte(byte(len(value)))
	_, _ = hash.Write(value)
	return hash.Sum64()
}

// verifyRecords returns errCorrupt unless every value has a valid checksum and the buckets agree.
// Keys and the indexes have no checksums, so damage to them would otherwise hide a record. Nothing may write meanwhile.
func verifyRecords(h *handle) error {
	var isEmpty bool
	err := h.runRead(func(tx *bolt.Tx) error {
		name, _ := tx.Cursor().First()
		if isEmpty = name == nil; isEmpty {
			return nil // Nothing was committed yet.
		}
		return verifyBuckets(tx)
	})
	if err != nil || isEmpty {
		return err
	}
	digest, indexNames := &indexDigest{seed: maphash.MakeSeed()}, [][]byte{heightBucket, expiryBucket}
	errs := make([]error, keyRangeCount+len(indexNames))
	parallel.RunTasks(len(errs), func(index int) {
		errs[index] = h.runRead(func(tx *bolt.Tx) error {
			defer func() { _ = releasePages(tx) }()
			if index < len(indexNames) {
				return digest.subtractIndex(tx, indexNames[index])
			}
			return digest.addRecords(tx, index-len(indexNames))
		})
	})
	if err := errors.Join(errs...); err != nil || digest.difference.Load() == 0 {
		return err
	}
	return fmt.Errorf("%w: the indexes differ from the records", errCorrupt)
}

func verifyBuckets(tx *bolt.Tx) error {
	for _, name := range bucketNames {
		if tx.Bucket(name) == nil {
			return fmt.Errorf("%w: bucket %s is missing", errCorrupt, name)
		}
	}
	if tx.Bucket(metadataBucket).Get(boundsKey) == nil {
		return fmt.Errorf("%w: key %s is missing", errCorrupt, boundsKey)
	}
	return nil
}

func (d *indexDigest) subtractIndex(tx *bolt.Tx, name []byte) error {
	var sum uint64
	defer func() { d.difference.Add(-sum) }()
	return tx.Bucket(name).ForEach(func(key, value []byte) error {
		sum += d.hashEntry(name, key, value)
		return nil
	})
}

// addRecords verifies the records of one key range, and adds their index entries.
func (d *indexDigest) addRecords(tx *bolt.Tx, rangeIndex int) error {
	const rangeWidth = 256 / keyRangeCount
	var sum uint64
	defer func() { d.difference.Add(sum) }()
	cursor := tx.Bucket(recordBucket).Cursor()
	for key, value := cursor.Seek([]byte{byte(rangeIndex * rangeWidth)}); len(key) > 0 && int(key[0])/rangeWidth == rangeIndex; key, value = cursor.Next() {
		record, _, err := decodeStoredRecord(value)
		if err == nil && record.Rejected {
			_, err = decodeEnvelope(tx.Bucket(proofBucket).Get(key))
		}
		if err != nil {
			return err
		}
		summary := record.Summarize()
		if !bytes.Equal(key, summary.Hash[:]) {
			return fmt.Errorf("%w: the record at height %d differs from its key", errCorrupt, summary.Height)
		}
		heightKey := encodeHeightKey(summary.Height, summary.Hash)
		sum += d.hashEntry(heightBucket, heightKey, []byte{byte(summary.Flags)})
		sum += d.hashEntry(expiryBucket, append(encodeTime(record.RetentionStart), heightKey...), nil)
	}
	return nil
}
