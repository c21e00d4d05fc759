package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// maxPrunedPerCommit bounds the delay of a Flush while many records expire at once. Each rewrites a page of its own.
const maxPrunedPerCommit = 1024

// Buckets, with their keys and values. See docs/formats/dispersal.md.
var (
	metadataBucket = []byte("metadata") // boundsKey -> bounds
	recordBucket   = []byte("records")  // hash -> record
	proofBucket    = []byte("proofs")   // hash -> fraud proof
	heightBucket   = []byte("heights")  // height, hash -> flags
	expiryBucket   = []byte("expiry")   // RetentionStart, height, hash -> nothing

	bucketNames = [][]byte{metadataBucket, recordBucket, proofBucket, heightBucket, expiryBucket}

	boundsKey         = []byte("bounds")
	floorRetentionKey = []byte("floor-retention")
)

func encodeHeight(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }

func encodeTime(instant time.Time) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(max(0, instant.UnixMilli())))
}

func decodeSummary(key, value []byte) (Summary, error) {
	reader := wire.NewReader(key)
	summary := Summary{Height: reader.ReadUint64(), Hash: reader.ReadHash()}
	if reader.Finish() != nil || len(value) != 1 {
		return Summary{}, fmt.Errorf("%w: height index has key length %d and value length %d", errCorrupt, len(key), len(value))
	}
	summary.Flags = Flags(value[0])
	return summary, nil
}

func encodeBounds(current bounds) []byte {
	return encodeEnvelope(bytes.Join([][]byte{
		encodeHeight(current.head), encodeTime(current.headTime),
		encodeHeight(current.floor), encodeHeight(current.jointHead),
	}, nil))
}

// loadBounds opens the file and reads its bounds.
func (d *database) loadBounds() (stored bounds, err error) {
	if err := d.reopen(); err != nil {
		return bounds{}, err
	}
	_, err = d.readValue(metadataBucket, boundsKey, func(value []byte) error {
		body, err := decodeEnvelope(value)
		reader := wire.NewReader(body)
		reader.Fail(err)
		stored = bounds{head: reader.ReadUint64(), headTime: time.UnixMilli(int64(reader.ReadUint64())), floor: reader.ReadUint64()}
		if reader.Len() > 0 { // Version 1 ends here.
			stored.jointHead = reader.ReadUint64()
		}
		return reader.Finish()
	})
	if err != nil {
		return stored, err
	}
	stored.floorRetention, err = d.loadFloorRetention()
	return stored, err
}

// loadFloorRetention returns 0 for a file of an earlier release. An unknown key is corruption, since it may be this one.
func (d *database) loadFloorRetention() (retention time.Duration, err error) {
	err = d.readBucket(metadataBucket, func(bucket *bolt.Bucket) error {
		return bucket.ForEach(func(key, value []byte) error {
			if bytes.Equal(key, boundsKey) {
				return nil
			}
			body, err := decodeEnvelope(value)
			if err != nil || len(body) != 8 || !bytes.Equal(key, floorRetentionKey) {
				return fmt.Errorf("%w: metadata key %.32q is unknown or has an invalid value", errCorrupt, key)
			}
			retention = time.Duration(binary.BigEndian.Uint64(body))
			return nil
		})
	})
	return retention, err
}

// The read methods drop errors: recordCorruption has logged them, and
// Ledger.GetGeneration reports them.

func (d *database) getRecord(hash header.Hash) (record Record, found bool) {
	found, _ = d.readValue(recordBucket, hash[:], func(value []byte) (err error) {
		record, _, err = decodeStoredRecord(value)
		return err
	})
	return record, found
}

func (d *database) getProof(hash header.Hash) (proof []byte, found bool) {
	found, _ = d.readValue(proofBucket, hash[:], func(value []byte) error {
		body, err := decodeEnvelope(value)
		proof = bytes.Clone(body)
		return err
	})
	return proof, found
}

func (d *database) getProofSize(hash header.Hash) (size int) {
	_, _ = d.readValue(proofBucket, hash[:], func(value []byte) error {
		size = max(0, len(value)-1-checksumSize)
		return nil
	})
	return size
}

func (d *database) listSummaries(firstHeight, lastHeight uint64, limit int) (summaries []Summary) {
	_ = d.readBucket(heightBucket, func(bucket *bolt.Bucket) error {
		cursor := bucket.Cursor()
		for key, value := cursor.Seek(encodeHeight(firstHeight)); key != nil && len(summaries) < limit; key, value = cursor.Next() {
			summary, err := decodeSummary(key, value)
			if err != nil || summary.Height > lastHeight {
				return err
			}
			summaries = append(summaries, summary)
		}
		return nil
	})
	return summaries
}

func (d *database) findHeightBelow(limit uint64) (height uint64) {
	_ = d.readBucket(heightBucket, func(bucket *bolt.Bucket) error {
		cursor := bucket.Cursor()
		moveBack := cursor.Prev
		if key, _ := cursor.Seek(encodeHeight(limit)); key == nil {
			moveBack = cursor.Last
		}
		key, value := moveBack()
		if key == nil {
			return nil
		}
		summary, err := decodeSummary(key, value)
		height = summary.Height
		return err
	})
	return height
}

func (d *database) hasExpiredRecords(cutoff time.Time, current bounds) (hasExpired bool) {
	_ = d.readBucket(expiryBucket, func(bucket *bolt.Bucket) error {
		expired, err := listExpiredRecords(bucket.Tx(), cutoff, current, 1)
		hasExpired = len(expired) > 0
		return err
	})
	return hasExpired
}

// findNewestTimestamp returns the latest RetentionStart, or zero.
func (d *database) findNewestTimestamp() (newest time.Time) {
	_ = d.readBucket(expiryBucket, func(bucket *bolt.Bucket) error {
		if key, _ := bucket.Cursor().Last(); key != nil {
			newest = time.UnixMilli(int64(binary.BigEndian.Uint64(key)))
		}
		return nil
	})
	return newest
}

// listNewestSummaries returns the limit records with the latest RetentionStart, oldest first.
func (d *database) listNewestSummaries(limit int) (summaries []Summary) {
	_ = d.readBucket(expiryBucket, func(bucket *bolt.Bucket) error {
		cursor := bucket.Cursor()
		for key, _ := cursor.Last(); key != nil && len(summaries) < limit; key, _ = cursor.Prev() {
			summary, err := resolveExpiryKey(bucket.Tx(), key)
			if err != nil {
				return err
			}
			summaries = append(summaries, summary)
		}
		return nil
	})
	slices.Reverse(summaries)
	return summaries
}

// resolveExpiryKey returns the record of a key in expiryBucket.
func resolveExpiryKey(tx *bolt.Tx, key []byte) (Summary, error) {
	const timeSize = 8
	heightKey := key[min(timeSize, len(key)):]
	return decodeSummary(heightKey, tx.Bucket(heightBucket).Get(heightKey))
}

// listExpiredRecords returns at most limit records by their keys in expiryBucket.
func listExpiredRecords(tx *bolt.Tx, cutoff time.Time, current bounds, limit int) (map[string]Summary, error) {
	expired := make(map[string]Summary)
	cursor, end := tx.Bucket(expiryBucket).Cursor(), encodeTime(cutoff)
	for key, _ := cursor.First(); key != nil && len(expired) < limit && bytes.Compare(key, end) < 0; key, _ = cursor.Next() {
		summary, err := resolveExpiryKey(tx, key)
		if err != nil {
			return nil, err
		}
		if !summary.mayBeCertified(current) {
			expired[string(key)] = summary
		}
	}
	return expired, nil
}

// commit stores modified and current, and deletes the records that expired by
// cutoff, in one durable transaction. It returns the deleted records. Before readers miss
// them, it passes them to raiseFloor, with the bounds to store.
func (d *database) commit(modified map[header.Hash]entry, current bounds, cutoff time.Time, raiseFloor func(*bounds, []Summary)) ([]Summary, error) {
	var pruned []Summary
	compaction := d.compaction
	err := d.runTransaction((*handle).runWrite, func(boltTransaction *bolt.Tx) (err error) {
		tx := transaction{boltTransaction, compaction}
		for _, name := range bucketNames {
			if _, err := tx.CreateBucketIfNotExists(name); err != nil {
				return err
			}
		}
		for hash, modifiedEntry := range modified {
			if err := putEntry(tx, hash, modifiedEntry); err != nil {
				return err
			}
		}
		if pruned, err = deleteExpiredRecords(tx, cutoff, current); err != nil {
			return err
		}
		raiseFloor(&current, pruned)
		return errors.Join(tx.setValue(metadataBucket, boundsKey, encodeBounds(current)),
			tx.setValue(metadataBucket, floorRetentionKey, encodeEnvelope(binary.BigEndian.AppendUint64(nil, uint64(current.floorRetention)))))
	})
	if err != nil {
		return nil, err
	}
	return pruned, nil
}

func encodeHeightKey(height uint64, hash header.Hash) []byte {
	return append(encodeHeight(height), hash[:]...)
}

func putEntry(tx transaction, hash header.Hash, current entry) error {
	heightKey := encodeHeightKey(current.record.Header.Height, hash)
	if value := tx.Bucket(recordBucket).Get(hash[:]); value != nil {
		previous, _, err := decodeStoredRecord(value)
		if err != nil {
			return err
		}
		if err := tx.setValue(expiryBucket, append(encodeTime(previous.RetentionStart), heightKey...), nil); err != nil {
			return err
		}
	}
	err := errors.Join(
		tx.setValue(recordBucket, hash[:], encodeStoredRecord(current.record, nil)),
		tx.setValue(heightBucket, heightKey, []byte{byte(current.record.Flags())}),
		tx.setValue(expiryBucket, append(encodeTime(current.record.RetentionStart), heightKey...), []byte{}),
	)
	if err != nil || current.proof == nil {
		return err
	}
	return tx.setValue(proofBucket, hash[:], encodeEnvelope(current.proof))
}

func deleteExpiredRecords(tx transaction, cutoff time.Time, current bounds) (pruned []Summary, err error) {
	expired, err := listExpiredRecords(tx.Tx, cutoff, current, maxPrunedPerCommit)
	if err != nil {
		return nil, err
	}
	for expiryKey, summary := range expired {
		if err := errors.Join(
			tx.setValue(expiryBucket, []byte(expiryKey), nil),
			tx.setValue(heightBucket, encodeHeightKey(summary.Height, summary.Hash), nil),
			tx.setValue(recordBucket, summary.Hash[:], nil),
			tx.setValue(proofBucket, summary.Hash[:], nil),
		); err != nil {
			return nil, err
		}
		pruned = append(pruned, summary)
	}
	return pruned, nil
}
