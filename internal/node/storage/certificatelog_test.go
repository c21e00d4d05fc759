package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestCertificateLogReplacesItsOldestEntryAndSkipsATornOne(t *testing.T) {
	newRecord := func(height uint64) ledger.Record {
		return ledger.Record{
			Header:      header.Header{Height: height, Commitment: square.Commitment{BlockLength: 1}},
			Certificate: bytes.Repeat([]byte{byte(height)}, 1+header.VoteSize+(roster.MaxStorageCount+7)/8),
		}
	}
	// The log has wrapped around: it holds heights 3 to lastHeight, with height 100 torn.
	const lastHeight, tornHeight = logEntryCount + 2, 100
	data := make([]byte, logEntryCount*logEntrySize)
	for sequence := range uint64(lastHeight) {
		copy(data[sequence%logEntryCount*logEntrySize:], encodeLogEntry(sequence, newRecord(sequence+1)))
	}
	data[tornHeight*logEntrySize-1] ^= 1
	path := filepath.Join(t.TempDir(), CertificateLogFileName)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	log, _, err := openCertificateLog(path)
	if err == nil {
		err = log.appendEntry(newRecord(lastHeight + 1))
	}
	if err != nil {
		t.Fatal(err)
	}

	_, records, err := openCertificateLog(path)
	for height := uint64(1); height <= lastHeight+1; height++ {
		expected := newRecord(height)
		isLogged := slices.ContainsFunc(records, func(record ledger.Record) bool {
			return record.Header == expected.Header && bytes.Equal(record.Certificate, expected.Certificate)
		})
		if isLogged != (height > 3 && height != tornHeight) {
			t.Fatalf("height %d is in the log: %t; error is %v", height, isLogged, err)
		}
	}
}
