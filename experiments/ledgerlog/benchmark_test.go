package ledgerlog

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
)

// recordSize is that of a record with shard roots and a certificate.
const recordSize = 1400

func BenchmarkAppendToLog(b *testing.B) {
	log, err := openWriteLog(filepath.Join(b.TempDir(), "log"), slog.Default(), nil)
	for err == nil && b.Loop() {
		err = errors.Join(log.appendEntries([][]byte{make([]byte, recordSize)}), log.syncIfDue())
	}
	if err != nil || log.close() != nil {
		b.Fatal(err)
	}
}

func BenchmarkCommitToDatabase(b *testing.B) {
	database, err := bolt.Open(filepath.Join(b.TempDir(), "database"), 0o600, nil)
	for err == nil && b.Loop() {
		err = database.Update(func(tx *bolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists([]byte("records"))
			if err != nil {
				return err
			}
			return bucket.Put([]byte(rand.Text()), make([]byte, recordSize))
		})
	}
	if err != nil || database.Close() != nil {
		b.Fatal(err)
	}
}
