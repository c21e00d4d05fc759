package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/term"
)

const (
	// maxInheritedReadCount bounds the concurrent reads of an election.
	maxInheritedReadCount = 4
	// undecidedInterval separates the elections that try to decide a block of blobs.
	undecidedInterval = 10 * time.Second
)

// inheritedBlobBlocks decides, in one election, the uncertified blocks of blobs that this disk lacks.
//
// Invariant: the keys of a block of blobs become free only through an allocation that leaves it out, which needs proof that it has no certificate.
// A retry cannot supply such a block, so the producer downloads and disperses it, or leaves it out, or else keeps it undecided.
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
			group.Go(func() error { return b.downloadOrExclude(ctx, candidate) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(reported, func(candidate term.ReportedHeader) bool { return b.excluded[candidate.Header] }), nil
}

// downloadOrExclude relies on the servers' promise to cast no further vote without the allocation.
func (b *inheritedBlobBlocks) downloadOrExclude(ctx context.Context, reported term.ReportedHeader) error {
	signed, isExcluded := reported.Header, !reported.MayHaveVotes
	var data []byte
	if !isExcluded {
		_, err := b.fetcher.FindByHash(ctx, signed.Hash())
		if !errors.Is(err, retrieval.ErrNotCertified) && !errors.Is(err, retrieval.ErrNotFound) {
			return err
		}
		data, err = b.fetcher.FetchBlock(ctx, signed)
		isExcluded = err != nil && b.fetcher.IsLost(ctx, signed.Hash())
	}
	if data == nil {
		b.runtime.Logger.Warn("the servers lack an uncertified block of blobs of an earlier term", "height", signed.Height, "is_left_out", isExcluded)
	}
	b.resultMutex.Lock()
	defer b.resultMutex.Unlock()
	if b.excluded[signed] = isExcluded; data != nil {
		b.downloads[signed] = data
	}
	return ctx.Err()
}

// IsUndecided reports whether block is one of blobs whose bytes the producer lacks, and that may or may not get a certificate.
func (s *Sequencer) IsUndecided(block *blocklog.Block) bool {
	return block.Format == header.PayloadBlobs && !block.WasCertified && s.log.GetSnapshot(block).State == blocklog.StateMissing && !s.isInEndedEpoch(block)
}

// resignAtUndecidedBlock ends the term once a block is undecided, because only an election can free its keys.
func (s *epochSequencer) resignAtUndecidedBlock(ctx context.Context) {
	for timing.Sleep(ctx, undecidedInterval) {
		for _, block := range s.listOwnBlocks(s.log.ListBlocks(blocklog.StateMissing, blocklog.StateMissing)) {
			if s.IsUndecided(block) {
				s.resolveFromNetwork(ctx, block)
			}
			if s.IsUndecided(block) && s.witnesses.CheckLinks() == nil {
				s.candidate.Resign(fmt.Errorf("the block of blobs at height %d has neither a file nor a certificate", block.Height))
				return
			}
		}
	}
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
