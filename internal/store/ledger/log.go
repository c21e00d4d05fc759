package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
)

// importLog merges a log of format version 1, which holds the updates that the
// database lacks as length-prefixed entries. It removes the file once they are
// committed. Importing an entry twice has no effect.
func (l *Ledger) importLog(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read ledger log: %w", err)
	}
	reader := wire.NewReader(data)
	for reader.Len() > 0 {
		record, proof, err := decodeStoredRecord(reader.ReadBytes(reader.ReadCount(1)))
		if err != nil {
			l.options.Logger.Warn("ledger log is torn or corrupt; the remaining entries will be fetched from peers",
				"error", err)
			break
		}
		l.mergeLocked(record.Header.Hash(), record, proof, record.RetentionStart)
	}
	// A full disk must not keep the node from starting: the next start repeats the import.
	if l.commitUpdates(time.Time{}) {
		return os.Remove(path)
	}
	return nil
}
