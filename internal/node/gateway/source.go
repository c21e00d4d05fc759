package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

// archiveTimeout bounds the transfer of one object.
const archiveTimeout = 2 * time.Minute

// blockSource returns verified headers and blocks.
type blockSource interface {
	// findEntry returns the certified header of a legacy commitment. Its error wraps
	// retrieval.ErrNotFound only if neither the servers nor the archive have the block.
	findEntry(ctx context.Context, id altda.BlockID) (retrieval.Entry, error)
	readBlock(ctx context.Context, entry retrieval.Entry) ([]byte, error)
	// readRollupRecord returns the height in the archive's archive.RollupRecord, or 0.
	readRollupRecord(ctx context.Context) uint64
}

// networkSource reads from storage nodes and relays.
type networkSource struct{ fetcher *retrieval.Fetcher }

func (s networkSource) findEntry(ctx context.Context, id altda.BlockID) (retrieval.Entry, error) {
	entry, err := s.fetcher.FindByHash(ctx, id.Hash)
	if err == nil && entry.Header.Height != id.Height {
		err = fmt.Errorf("%w: header %s has height %d, expected %d", retrieval.ErrNotFound, id.Hash, entry.Header.Height, id.Height)
	}
	return entry, err
}

func (s networkSource) readBlock(ctx context.Context, entry retrieval.Entry) ([]byte, error) {
	return s.fetcher.FetchBlock(ctx, entry.Header)
}

// archiveSource reads from an archive, and from the network what the archive does not supply.
type archiveSource struct {
	networkSource
	archive      *archive.Archive
	retention    time.Duration
	isReadOnly   bool
	hasRelayKeys bool
	rosterCheck  *rosterCheck
	logger       *slog.Logger
	errorCount   prometheus.Counter
	// scrubDelay follows each read of a scrub.
	scrubDelay time.Duration
	// stalledReadCount counts the reads of the archive that still run after archiveTimeout.
	stalledReadCount atomic.Int64
	// writingBytes has the size maxWritingBytes.
	writingBytes *semaphore.Weighted
	// scheduleCopy has a height copied in the background. newFollower sets it.
	scheduleCopy func(height uint64)
}

func newArchiveSource(config HandlerConfig, options Options, metrics prometheus.Registerer) *archiveSource {
	errorCount := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "dasnet_gateway_archive_errors_total", Help: "Failures to read or fill the archive.",
	})
	metrics.MustRegister(errorCount)
	return &archiveSource{
		networkSource: networkSource{config.Fetcher}, archive: archive.New(options.Archive, config.Network),
		isReadOnly: options.IsArchiveReadOnly, logger: config.Logger, errorCount: errorCount, retention: config.Network.Retention,
		hasRelayKeys: config.Network.RequireRelayKeys() == nil, rosterCheck: config.rosterCheck, scheduleCopy: func(uint64) {},
		writingBytes: semaphore.NewWeighted(maxWritingBytes), scrubDelay: max(config.Network.MinBlockInterval/scrubsPerRetention, minScrubDelay),
	}
}

func (s *archiveSource) reportError(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		s.errorCount.Inc()
		s.logger.Error("archive operation failed", "error", err)
	}
}

var errArchiveStalled = fmt.Errorf("%w: a read has not returned within %v", archive.ErrUnavailable, archiveTimeout)

// readWithTimeout does not rely on read's context, which cannot interrupt a file system. While
// a read is stalled it starts no other, because each would keep a thread.
func readWithTimeout[T any](ctx context.Context, s *archiveSource, read func(context.Context) (T, error)) (zero T, _ error) {
	if s.stalledReadCount.Load() > 0 {
		return zero, errArchiveStalled
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var value T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = read(ctx)
	}()
	select {
	case <-done:
		return value, err
	case <-time.After(archiveTimeout):
		s.stalledReadCount.Add(1)
		go func() {
			<-done
			s.stalledReadCount.Add(-1)
		}()
		return zero, errArchiveStalled
	}
}

// readArchiveFirst passes the error of readArchive, if any, to readNetwork.
func readArchiveFirst[T any](
	ctx context.Context, s *archiveSource, readArchive func(context.Context) (T, error), readNetwork func(archiveErr error) (T, error),
) (T, error) {
	value, archiveErr := readWithTimeout(ctx, s, readArchive)
	if archiveErr == nil {
		return value, nil
	}
	if !errors.Is(archiveErr, fs.ErrNotExist) {
		s.reportError(archiveErr)
	}
	return readNetwork(archiveErr)
}

func (s *archiveSource) findEntry(ctx context.Context, id altda.BlockID) (retrieval.Entry, error) {
	return readArchiveFirst(ctx, s, func(ctx context.Context) (retrieval.Entry, error) {
		certified, certificate, err := s.archive.ReadHeader(ctx, id)
		return retrieval.Entry{Header: certified, Certificate: certificate}, err
	}, func(archiveErr error) (retrieval.Entry, error) {
		entry, err := s.networkSource.findEntry(ctx, id)
		isAbsent := errors.Is(archiveErr, fs.ErrNotExist)
		if errors.Is(err, retrieval.ErrNotFound) && !isAbsent {
			return entry, archiveErr
		}
		if err != nil || s.isReadOnly || isAbsent {
			return entry, err
		}
		if !errors.Is(archiveErr, archive.ErrCorrupt) {
			s.scheduleCopy(id.Height)
		} else if block, err := s.networkSource.readBlock(ctx, entry); err == nil {
			s.writeRequestedBlock(ctx, entry, block)
		} else {
			s.reportError(err)
			s.scheduleCopy(id.Height)
		}
		return entry, nil
	})
}

// readBlock archives a block that it reads from the network. That repairs a corrupt object, and
// covers a block that the follower cannot see because no server has its certificate.
func (s *archiveSource) readBlock(ctx context.Context, entry retrieval.Entry) ([]byte, error) {
	return readArchiveFirst(ctx, s, func(ctx context.Context) ([]byte, error) {
		return s.archive.ReadBlock(ctx, entry.Header)
	}, func(archiveErr error) ([]byte, error) {
		block, err := s.networkSource.readBlock(ctx, entry)
		if err != nil || s.isReadOnly {
			return block, err
		}
		// After another error the store may be down, and the reply must not wait for it.
		if isAbsentOrCorrupt(archiveErr) || errors.Is(archiveErr, archive.ErrAbsentOrForbidden) {
			s.writeRequestedBlock(ctx, entry, block)
		} else {
			s.scheduleCopy(entry.Header.Height)
		}
		return block, nil
	})
}

func (s *archiveSource) copyBlock(ctx context.Context, entry retrieval.Entry) (isArchived bool) {
	block, err := s.networkSource.readBlock(ctx, entry)
	if err == nil {
		err = s.writeBlock(ctx, entry, block)
	}
	s.reportError(err)
	return err == nil
}

func isAbsentOrCorrupt(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrCorrupt)
}

func (s *archiveSource) writeBlock(ctx context.Context, entry retrieval.Entry, block []byte) error {
	ctx, finish := s.startOperation(ctx, fmt.Sprint("the write of height ", entry.Header.Height))
	defer finish()
	return s.archive.WriteBlock(ctx, entry.Header, entry.Certificate, block)
}
