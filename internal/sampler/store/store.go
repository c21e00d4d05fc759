// Package store reads a light node's keys, and collects the writes that its caller performs.
// docs/formats/light-store.md specifies the values.
package store

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/sampler/step"
)

const blockKeyPrefix = "block-"

// The status byte of a block record is a status from 0 to maxStatus, and these flags.
const (
	// FirstAvailableFlag marks the first available header of a height.
	FirstAvailableFlag = 0x80
	// RejectionCertifiedFlag marks a rejection that rests on a certificate.
	RejectionCertifiedFlag = 0x40
	// RequestedFlag marks a block that was sampled only on request.
	RequestedFlag = 0x20
	// StatusMask selects the status, which is 0 unless it is final.
	StatusMask, maxStatus = 0x1f, 2
)

// Reader reads what the caller persisted from the writes.
type Reader interface {
	// Get returns nil if key is absent.
	Get(key string) ([]byte, error)
	List() ([]string, error)
}

// Write sets a key of the store, or deletes it if Value is nil.
type Write struct {
	Key   string
	Value []byte
}

// Store is the persistent state of one light node.
type Store struct {
	*step.Environment
	Reader
	retention time.Duration
	writes    []Write
	// readErrors holds, by key, why block records could not be loaded.
	readErrors map[string]error
	unreadable unreadableAge
	clockState
}

// New returns a Store whose block records last for retention.
func New(environment *step.Environment, reader Reader, retention time.Duration) *Store {
	s := &Store{Environment: environment, Reader: reader, retention: retention}
	s.loadUnreadableAge()
	return s
}

// GetBlockKey returns the key of the record of the header with hash.
func GetBlockKey(hash header.Hash) string { return blockKeyPrefix + hex.EncodeToString(hash[:13]) }

// IsBlockKey reports whether key names a block record, which holds a verdict.
func IsBlockKey(key string) bool { return strings.HasPrefix(key, blockKeyPrefix) }

// Put sets key, or deletes it if value is nil.
func (s *Store) Put(key string, value []byte) {
	if value != nil {
		delete(s.readErrors, key)
	}
	s.writes = append(s.writes, Write{key, value})
}

// TakeWrites returns the writes since the last call.
func (s *Store) TakeWrites() (writes []Write) {
	writes, s.writes = s.writes, nil
	return writes
}

// EncodeHeights returns a value that consists of version, two heights and a checksum.
func EncodeHeights(version uint8, first, second uint64) []byte {
	return wire.AppendChecksum(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{version}, first), second))
}

// DecodeHeights reverts EncodeHeights.
func DecodeHeights(version uint8, value []byte) (first, second uint64, err error) {
	reader := wire.NewCheckedReader(value)
	reader.ExpectVersion(version)
	first, second = reader.ReadUint64(), reader.ReadUint64()
	return first, second, reader.Finish()
}

// LoadRecords passes each block record whose key is not in skippedKeys to restore. It returns all stored keys.
func (s *Store) LoadRecords(skippedKeys map[string]bool, restore func(*retained.Record)) ([]string, error) {
	keys, err := s.List()
	if err != nil {
		return nil, fmt.Errorf("list stored keys: %w", err)
	}
	slices.Sort(keys)
	for _, key := range keys {
		if IsBlockKey(key) && !skippedKeys[key] {
			s.loadRecord(key, restore)
		}
	}
	return keys, nil
}

// loadRecord deletes a damaged record, and leaves an unreadable one to RetryUnreadableRecords. Either block is sampled again.
func (s *Store) loadRecord(key string, restore func(*retained.Record)) {
	value, err := s.Get(key)
	if err != nil {
		s.recordReadError(key, err)
		return
	}
	delete(s.readErrors, key)
	if record, err := s.decodeRecord(key, value); err == nil {
		restore(record)
	} else {
		s.Logger.Warn("deleting a damaged block record", "key", key, "error", err)
		s.Put(key, nil)
	}
}

// ReadRecord returns the stored record of the header with hash.
func (s *Store) ReadRecord(hash header.Hash) (*retained.Record, error) {
	value, err := s.Get(GetBlockKey(hash))
	if err != nil {
		return nil, err
	}
	return s.decodeRecord(GetBlockKey(hash), value)
}

func (s *Store) decodeRecord(key string, value []byte) (*retained.Record, error) {
	record, err := retained.Decode(s.Network.ID, value)
	if err == nil && (GetBlockKey(record.Header.Hash()) != key || record.Status&StatusMask > maxStatus) {
		return nil, fmt.Errorf("header hash %v does not match the key, or status %d is invalid", record.Header.Hash(), record.Status)
	}
	return record, err
}

// IsObsoleteWrite reports whether write would remove a record that may hold a final verdict, and store none instead.
func (s *Store) IsObsoleteWrite(write Write) bool {
	hasFinalStatus := func(value []byte) bool {
		record, err := s.decodeRecord(write.Key, value)
		return err == nil && record.Status&StatusMask != 0
	}
	if !IsBlockKey(write.Key) || hasFinalStatus(write.Value) {
		return false
	}
	stored, err := s.Get(write.Key)
	return err != nil || hasFinalStatus(stored)
}
