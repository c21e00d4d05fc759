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

// openRollupRecordFile makes confirmedHeight outlast a restart, after which op-node may ask only for an invalid commitment.
func (c *rosterCheck) openRollupRecordFile(config HandlerConfig) {
	if config.RollupRecordFile == "" {
		return
	}
	record := archive.NewRollupRecordFile(config.RollupRecordFile, config.Network)
	c.confirmedHeight.Store(record.ReadHeight(context.Background()))
	c.recordHeight = func(height uint64) {
		startWrite(func() {
			if err := record.WriteHeight(context.Background(), height); err != nil {
				WarnOfMissingRollupRecord(config.Logger, err)
			}
		})
	}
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
