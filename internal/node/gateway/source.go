package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/archiver"
	"github.com/baltra/dasnet/internal/store/archive"
)

const (
	archiveTimeout = archiver.OperationTimeout
	// maxWriteWait bounds how long a write delays a reply.
	maxWriteWait = 2 * time.Second
	// retryInterval is the time between failed attempts of a background task.
	retryInterval = time.Second
)

// blockSource returns verified headers and blocks.
type blockSource interface {
	// findEntry returns the certified header of a legacy commitment. Its error wraps
	// retrieval.ErrNotFound only if neither the servers nor the archive have the block.
	findEntry(ctx context.Context, id altda.BlockID) (retrieval.Entry, error)
	// readBlock returns the result of encodeVerifiedBlock.
	readBlock(ctx context.Context, entry retrieval.Entry) ([]byte, error)
	// readRollupRecord returns the height in the archive's archive.RollupRecord, or 0.
	readRollupRecord(ctx context.Context) uint64
	// loadLinks extends the chain by the archive's links.
	loadLinks(ctx context.Context)
}

// networkSource reads from storage nodes and relays.
type networkSource struct{ fetcher *retrieval.ChainFetcher }

func (s networkSource) findEntry(ctx context.Context, id altda.BlockID) (retrieval.Entry, error) {
	entry, err := s.fetcher.FindByHash(ctx, id.Hash)
	if err == nil && entry.Header.Height != id.Height {
		err = fmt.Errorf("%w: header %s has height %d, expected %d", retrieval.ErrNotFound, id.Hash, entry.Header.Height, id.Height)
	}
	return entry, err
}

func (s networkSource) readBlock(ctx context.Context, entry retrieval.Entry) ([]byte, error) {
	decoded, err := s.fetcher.FetchSquare(ctx, entry.Header)
	if err != nil {
		return nil, err
	}
	defer decoded.Release()
	return encodeVerifiedBlock(decoded.Block(), decoded.RootList()), nil
}

// archiveSource reads from an archive, and from the network what the archive does not supply.
type archiveSource struct {
	networkSource
	archive     *archive.Archive
	config      HandlerConfig
	options     Options
	reporter    *archiver.Reporter
	rosterCheck *rosterCheck
	// downloads has the newest blocks from the servers.
	downloads *blockCache
	// archiver is nil while the archive is not written.
	archiver *archiver.Archiver
	// stalledReadCount counts the reads of the archive that still run after archiveTimeout.
	stalledReadCount atomic.Int64
}

func newArchiveSource(config HandlerConfig, options Options, metrics prometheus.Registerer) *archiveSource {
	return &archiveSource{
		networkSource: networkSource{config.Fetcher}, archive: archive.New(options.Archive, config.Fetcher.Chain),
		config: config, options: options, reporter: archiver.NewReporter(config.Logger, metrics), rosterCheck: config.rosterCheck,
		downloads: newBlockCache(min(options.CacheBytes, maxDecodingBytes)),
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
	if errors.Is(archiveErr, fs.ErrNotExist) {
		value, err := readNetwork(archiveErr)
		if err != nil {
			err = fmt.Errorf("the archive lacks the block, and the servers: %w", err)
		}
		return value, err
	}
	s.reporter.ReportError(archiveErr)
	value, err := readNetwork(archiveErr)
	if err != nil { // It does not wrap err, because the archive may have a block that the servers deny.
		err = fmt.Errorf("the archive: %w; the servers: %s", archiveErr, err.Error())
	}
	return value, err
}

func (s *archiveSource) findEntry(ctx context.Context, id altda.BlockID) (retrieval.Entry, error) {
	return readArchiveFirst(ctx, s, func(ctx context.Context) (retrieval.Entry, error) {
		certified, certificate, err := s.archive.ReadHeader(ctx, id)
		return retrieval.Entry{Header: certified, Certificate: certificate}, err
	}, func(archiveErr error) (retrieval.Entry, error) {
		entry, err := s.networkSource.findEntry(ctx, id)
		if err == nil && !errors.Is(archiveErr, fs.ErrNotExist) { // readBlock does not notice a damaged certificate.
			s.requestCopy(ctx, entry, archiveErr)
		}
		return entry, err
	})
}

// readBlock archives a block that it reads from the network. That repairs a corrupt object, and
// covers a block that the archiver cannot see because no server has its certificate.
func (s *archiveSource) readBlock(ctx context.Context, entry retrieval.Entry) ([]byte, error) {
	return readArchiveFirst(ctx, s, func(ctx context.Context) ([]byte, error) {
		block, err := s.archive.ReadBlock(ctx, entry.Header)
		if err != nil {
			return nil, err
		}
		return encodeVerifiedBlock(block.Data, block.Roots), nil
	}, func(archiveErr error) ([]byte, error) {
		block, err := s.downloadBlock(ctx, entry)
		if err == nil {
			s.requestCopy(ctx, entry, archiveErr)
		}
		return block, err
	})
}

// downloadBlock lets the archiver and the followers of a new block, which need it at about the same time, share one download.
func (s *archiveSource) downloadBlock(ctx context.Context, entry retrieval.Entry) ([]byte, error) {
	return s.downloads.getBlock(ctx, entry.Header.Hash(), func() ([]byte, error) { return s.networkSource.readBlock(ctx, entry) })
}

// downloadData is archiver.Config.FetchBlock.
func (s *archiveSource) downloadData(ctx context.Context, entry retrieval.Entry) ([]byte, error) {
	encoded, err := s.downloadBlock(ctx, entry)
	return verifiedBlock{entry.Header.Commitment.Geometry(), encoded}.getData(), err
}

// requestCopy waits shortly for the copy, because a crash loses the request, unless archiveErr shows an outage of the store.
func (s *archiveSource) requestCopy(ctx context.Context, entry retrieval.Entry, archiveErr error) {
	if s.archiver == nil {
		return
	}
	if done := s.archiver.RequestCopy(entry); !errors.Is(archiveErr, archive.ErrUnavailable) {
		waitForWrite(ctx, done)
	}
}

// waitForWrite waits up to maxWriteWait for done.
func waitForWrite(ctx context.Context, done <-chan struct{}) {
	ctx, cancel := context.WithTimeout(ctx, maxWriteWait)
	defer cancel()
	timing.WaitForSignal(ctx, done)
}
