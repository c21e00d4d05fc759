package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/store/archive"
)

// GetRollupRecordPath returns a file in systemd's state directory or the user's cache directory, because a gateway has no data
// directory. Each httpAddress has its own, as it has its own clients. An address with an arbitrary port has none.
func GetRollupRecordPath(httpAddress string) (string, error) {
	if httpAddress == "" || strings.HasSuffix(httpAddress, ":0") {
		return "", nil
	}
	directory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	if directory == "" {
		cacheDirectory, err := findCacheDirectory()
		if err != nil {
			return "", fmt.Errorf("$STATE_DIRECTORY is not set, and %w", err)
		}
		directory = filepath.Join(cacheDirectory, "dasnet")
	}
	return filepath.Join(directory, "rollup-"+url.QueryEscape(httpAddress)), nil
}

func findCacheDirectory() (string, error) {
	directory, err := os.UserCacheDir()
	if account, lookupErr := user.Current(); err != nil && lookupErr == nil { // A process supervisor may not set $HOME.
		return filepath.Join(account.HomeDir, ".cache"), nil
	}
	return directory, err
}

// WarnOfMissingRollupRecord logs that err prevents a RollupRecordFile.
func WarnOfMissingRollupRecord(logger *slog.Logger, err error) {
	logger.Warn("the rollup record cannot be stored, so after a restart an op-node without the validity hash "+
		"may wait at an invalid commitment", "error", err)
}

// localRecord is the file that makes confirmedHeight outlast a restart, after which op-node may ask only for an invalid commitment.
type localRecord struct {
	*archive.RollupRecord
	logger  *slog.Logger
	warning sync.Once
	// isWriteStarted is true while a write runs, and after one has succeeded.
	isWriteStarted atomic.Bool
}

func (c *rosterCheck) openRollupRecordFile(config HandlerConfig) {
	if config.RollupRecordFile != "" {
		c.record = &localRecord{RollupRecord: archive.NewRollupRecordFile(config.RollupRecordFile, config.Network), logger: config.Logger}
		c.loadLocalRecord(context.Background())
	}
}

// loadLocalRecord sets confirmedHeight from the file unless it is set, and reports whether it is set afterwards.
func (c *rosterCheck) loadLocalRecord(ctx context.Context) bool {
	if c.record != nil {
		c.confirmedHeight.CompareAndSwap(0, c.record.ReadHeight(ctx))
	}
	return c.confirmedHeight.Load() != 0
}

// saveLocalRecord writes a nonzero confirmedHeight to the file, unless a write is running or has succeeded.
func (c *rosterCheck) saveLocalRecord() {
	record, height := c.record, c.confirmedHeight.Load()
	if record == nil || height == 0 || record.isWriteStarted.Swap(true) {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := record.WriteHeight(context.Background(), height); err != nil {
			record.warning.Do(func() { WarnOfMissingRollupRecord(record.logger, err) })
			record.isWriteStarted.Store(false)
		}
	}()
	waitForWrite(context.Background(), done)
}

func (networkSource) readRollupRecord(context.Context) uint64 { return 0 }

func (s *archiveSource) readRollupRecord(ctx context.Context) uint64 {
	height, _ := readWithTimeout(ctx, s, func(ctx context.Context) (uint64, error) {
		return s.archive.GetRollupRecord().ReadHeight(ctx), nil
	})
	return height
}

// recordRollup shares confirmedHeight with the later gateways of the archive.
func (s *archiveSource) recordRollup(ctx context.Context) {
	s.retryWrite(ctx, func() bool { return s.rosterCheck.confirmedHeight.Load() != 0 }, func(ctx context.Context) error {
		return s.archive.GetRollupRecord().WriteHeight(ctx, s.rosterCheck.confirmedHeight.Load())
	})
}
