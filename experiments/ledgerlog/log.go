// Package ledgerlog is a write-ahead log that spares the ledger a database commit per update.
// See journal/runtime-tuning.md.
package ledgerlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
)

const (
	maintenanceInterval = time.Second
	logSyncDelay        = 5 * time.Second
	corruptSuffix       = ".corrupt"
)

// writeLog is a file of length-prefixed entries that were written since the
// last checkpoint. It is not safe for concurrent use.
type writeLog struct {
	file         *os.File
	size         int64     // bytes of complete entries
	syncDeadline time.Time // zero if everything is synced
}

// openWriteLog passes each entry to replay. At the first invalid entry it saves
// a copy of the file and truncates the original.
func openWriteLog(path string, logger *slog.Logger, replay func(value []byte) error) (*writeLog, error) {
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		// This also makes the database's directory entry durable.
		if err := atomicfile.Write(path, nil, 0o600); err != nil {
			return nil, fmt.Errorf("create ledger log: %w", err)
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open ledger log: %w", err)
	}
	log := &writeLog{file: file}
	if err := log.replayEntries(logger, replay); err != nil {
		return nil, errors.Join(fmt.Errorf("replay ledger log: %w", err), file.Close())
	}
	return log, nil
}

func (w *writeLog) replayEntries(logger *slog.Logger, replay func(value []byte) error) error {
	data, err := io.ReadAll(w.file)
	if err != nil {
		return err
	}
	reader := wire.NewReader(data)
	for reader.Len() > 0 {
		reader.Fail(replay(reader.ReadBytes(reader.ReadCount(1))))
		if reader.Err() == nil {
			w.size = int64(len(data) - reader.Len())
		}
	}
	if reader.Err() == nil {
		return nil
	}
	copyPath := w.file.Name() + corruptSuffix
	logger.Warn("ledger log is torn or corrupt; the remaining entries will be fetched from peers", "offset", w.size,
		"copy", filepath.Base(copyPath), "error", errors.Join(reader.Err(), os.WriteFile(copyPath, data, 0o600)))
	return w.truncate(w.size)
}

// appendEntries writes without fsync. After a failure the next call overwrites
// the partial entry.
func (w *writeLog) appendEntries(values [][]byte) error {
	var data []byte
	for _, value := range values {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(value))), value...)
	}
	if len(data) == 0 {
		return nil
	}
	if _, err := w.file.WriteAt(data, w.size); err != nil {
		return err
	}
	w.size += int64(len(data))
	if w.syncDeadline.IsZero() {
		w.syncDeadline = time.Now().Add(logSyncDelay - maintenanceInterval - rand.N(logSyncDelay/2))
	}
	return nil
}

func (w *writeLog) syncIfDue() error {
	if w.syncDeadline.IsZero() || time.Now().Before(w.syncDeadline) {
		return nil
	}
	w.syncDeadline = time.Time{}
	return w.file.Sync()
}

// truncate needs no fsync: replaying an entry twice has no effect.
func (w *writeLog) truncate(size int64) error {
	if err := w.file.Truncate(size); err != nil {
		return err
	}
	w.size, w.syncDeadline = size, time.Time{}
	return nil
}

func (w *writeLog) close() error {
	var err error
	if !w.syncDeadline.IsZero() {
		err = w.file.Sync()
	}
	return errors.Join(err, w.file.Close())
}
