package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// An entry is needed only until the ledger's next commit, which follows within a second.
	logEntryCount   = 256
	logEntrySize    = 512 // a disk sector, so a torn write damages no other entry
	logEntryVersion = 1
)

// certificateLog is a ring buffer on disk of the latest storage certificates. Unlike the
// ledger, it is written synchronously and is not visible to peers.
type certificateLog struct {
	path string

	lock         sync.Mutex
	nextSequence uint64
	// durableHashes identifies the entries that this process has fsynced.
	durableHashes [logEntryCount]header.Hash
}

// openCertificateLog returns the log at path and its unverified entries. It skips empty and torn entries.
func openCertificateLog(path string) (*certificateLog, []ledger.Record, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("read certificate log: %w", err)
	}
	log := &certificateLog{path: path}
	var records []ledger.Record
	for entry := range slices.Chunk(data, logEntrySize) {
		reader := wire.NewCheckedReader(entry)
		if reader.Err() != nil || len(entry) < logEntrySize {
			continue
		}
		reader.ExpectVersion(logEntryVersion)
		log.nextSequence = max(log.nextSequence, reader.ReadUint64()+1)
		records = append(records, ledger.Record{Header: header.Read(reader), Certificate: reader.ReadVariable(header.MaxCertificateSize)})
		if err := reader.Err(); err != nil {
			return nil, nil, fmt.Errorf("certificate log %s: %w", path, err)
		}
	}
	return log, records, nil
}

func (l *certificateLog) hasDurableEntry(hash header.Hash) bool {
	l.lock.Lock()
	defer l.lock.Unlock()
	return slices.Contains(l.durableHashes[:], hash)
}

// appendEntry durably replaces the oldest entry with the header and the storage certificate of record.
func (l *certificateLog) appendEntry(record ledger.Record) error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("open certificate log: %w", err)
	}
	l.lock.Lock()
	sequence, index := l.nextSequence, l.nextSequence%logEntryCount
	l.nextSequence++
	l.durableHashes[index] = header.Hash{}
	l.lock.Unlock()

	_, err = file.WriteAt(encodeLogEntry(sequence, record), int64(index*logEntrySize))
	if err := errors.Join(err, atomicfile.SyncFile(file, filepath.Dir(l.path)), file.Close()); err != nil {
		return fmt.Errorf("write certificate log: %w", err)
	}
	l.lock.Lock()
	defer l.lock.Unlock()
	l.durableHashes[index] = record.Header.Hash()
	return nil
}

// encodeLogEntry requires a verified certificate, whose current version always fits.
func encodeLogEntry(sequence uint64, record ledger.Record) []byte {
	entry := binary.BigEndian.AppendUint64([]byte{logEntryVersion}, sequence)
	entry = wire.AppendVariable(record.Header.Append(entry), record.Certificate.Upgrade())
	padding := make([]byte, logEntrySize-wire.ChecksumSize-len(entry))
	return wire.AppendChecksum(append(entry, padding...))
}
