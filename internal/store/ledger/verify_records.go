package ledger

import (
	"bytes"
	"fmt"

	bolt "go.etcd.io/bbolt"
)

// verifyRecords returns errCorrupt unless every value has a valid checksum and the buckets agree.
// Keys and the indexes have no checksums, so damage to them would otherwise hide a record.
func verifyRecords(tx *bolt.Tx) error {
	if name, _ := tx.Cursor().First(); name == nil {
		return nil // Nothing was committed yet.
	}
	for _, name := range bucketNames {
		if tx.Bucket(name) == nil {
			return fmt.Errorf("%w: bucket %s is missing", errCorrupt, name)
		}
	}
	if tx.Bucket(metadataBucket).Get(boundsKey) == nil {
		return fmt.Errorf("%w: key %s is missing", errCorrupt, boundsKey)
	}
	recordCount := 0
	err := tx.Bucket(recordBucket).ForEach(func(key, value []byte) error {
		recordCount++
		return verifyRecord(tx, key, value)
	})
	if heightCount := tx.Bucket(heightBucket).Stats().KeyN; err == nil && heightCount != recordCount {
		err = fmt.Errorf("%w: the height index has %d keys for %d records", errCorrupt, heightCount, recordCount)
	}
	_ = releasePages(tx)
	return err
}

func verifyRecord(tx *bolt.Tx, key, value []byte) error {
	record, _, err := decodeStoredRecord(value)
	if err != nil {
		return err
	}
	summary := record.Summarize()
	heightKey := encodeHeightKey(summary.Height, summary.Hash)
	expiryKey := append(encodeTime(record.RetentionStart), heightKey...)
	foundExpiryKey, _ := tx.Bucket(expiryBucket).Cursor().Seek(expiryKey)
	if !bytes.Equal(key, summary.Hash[:]) || !bytes.Equal(foundExpiryKey, expiryKey) ||
		!bytes.Equal(tx.Bucket(heightBucket).Get(heightKey), []byte{byte(summary.Flags)}) {
		return fmt.Errorf("%w: the record at height %d differs from its key or its index entries", errCorrupt, summary.Height)
	}
	if record.Rejected {
		_, err = decodeEnvelope(tx.Bucket(proofBucket).Get(key))
	}
	return err
}
