package sequencer

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/term"
)

// maxInheritedReadCount bounds the concurrent reads of an election.
const maxInheritedReadCount = 4

// inheritedBlobBlocks decides, in one election, the uncertified blocks of blobs that this disk lacks.
//
// Invariant: an allocation admits a block of blobs only if the producer can read its index, which holds its keys.
// A retry cannot supply such a block, so the producer either downloads and disperses it, or leaves it out.
type inheritedBlobBlocks struct {
	*epochSequencer
	resultMutex sync.Mutex
	downloads   map[header.Header][]byte
	excluded    map[header.Header]bool
}

// filterHeaders is a term.Election.FilterHeaders.
func (b *inheritedBlobBlocks) filterHeaders(ctx context.Context, reported []term.ReportedHeader) ([]term.ReportedHeader, error) {
	b.downloads, b.excluded = map[header.Header][]byte{}, map[header.Header]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxInheritedReadCount)
	for _, candidate := range reported {
		if candidate.Header.PayloadFormat != header.PayloadBlobs || candidate.Age > 0 {
			continue
		}
		if local := b.log.FindByID(blocklog.GetID(candidate.Header)); local == nil || b.log.GetSnapshot(local).State == blocklog.StateMissing {
			group.Go(func() error { return b.downloadOrExclude(ctx, candidate.Header) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(reported, func(candidate term.ReportedHeader) bool { return b.excluded[candidate.Header] }), nil
}

// downloadOrExclude leaves out only a block that cannot get a certificate: the servers have promised to cast no
// further vote without the allocation, and the earlier signers of any certificate would supply the block.
func (b *inheritedBlobBlocks) downloadOrExclude(ctx context.Context, signed header.Header) error {
	if _, err := b.fetcher.FindByHash(ctx, signed.Hash()); !errors.Is(err, retrieval.ErrNotCertified) && !errors.Is(err, retrieval.ErrNotFound) {
		return err
	}
	data, err := b.fetcher.FetchBlock(ctx, signed)
	if errors.Is(err, retrieval.ErrUnavailable) { // One pass may have met a timeout.
		data, err = b.fetcher.FetchBlock(ctx, signed)
	}
	if err != nil {
		if cause := errors.Join(ctx.Err(), b.witnesses.CheckLinks()); cause != nil {
			return cause
		}
		b.runtime.Logger.Warn("leaving out an uncertified block of blobs that the servers lack", "height", signed.Height, "error", err)
	}
	b.resultMutex.Lock()
	defer b.resultMutex.Unlock()
	if b.excluded[signed] = err != nil; err == nil {
		b.downloads[signed] = data
	}
	return nil
}

// storeDownloads makes the downloaded blocks pending, after the log has adopted their headers.
func (b *inheritedBlobBlocks) storeDownloads(ctx context.Context) {
	for signed, data := range b.downloads {
		upload, err := b.log.ReceiveBlobBlock(ctx, data)
		if err == nil {
			upload.Commitment = signed.Commitment
			_, err = b.log.Join(upload, signed.KeyDigest)
			upload.Release()
		}
		if err != nil {
			b.runtime.Logger.Warn("cannot store an uncertified block of blobs of an earlier term", "height", signed.Height, "error", err)
		}
	}
}
