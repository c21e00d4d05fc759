package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// tenantLoad submits the blobs of the scenario's tenants, and records each block that their receipts name as a submission.
type tenantLoad struct {
	*runner
	submitters map[string]*client.Submitter

	mutex  sync.Mutex
	blocks map[uint64]*blobBlock // by height
}

// blobBlock is what receipts have revealed of one block.
type blobBlock struct {
	submission history.Submission
	blobs      []packedBlob
}

type packedBlob struct {
	scenario.Blob
	entry blob.Entry
}

// submitBlobs submits each blob at its time, however long earlier ones take.
func (r *runner) submitBlobs(ctx context.Context) {
	defer r.areBlobsFinished.Store(true)
	if !r.isProducerHost() || len(r.timeline.Tenants) == 0 {
		return
	}
	load := &tenantLoad{runner: r, submitters: map[string]*client.Submitter{}, blocks: map[uint64]*blobBlock{}}
	if err := load.prepareTenants(); err != nil {
		r.recordFailure(err)
		return
	}
	var submissions sync.WaitGroup
	for _, scheduled := range r.timeline.ListBlobs() {
		if !r.Start.WaitUntil(ctx, scheduled.At) {
			break
		}
		if scheduled.At >= r.launchOffset {
			submissions.Go(func() { load.submitBlob(ctx, scheduled) })
		}
	}
	submissions.Wait()
	load.recordDigests()
	r.updateBlocks(ctx)
}

func (l *tenantLoad) prepareTenants() error {
	network, err := roster.LoadNetwork(l.Plan.GetNetworkPath())
	if err != nil {
		return err
	}
	description := history.TenantLoad{MinBlockInterval: network.MinBlockInterval, BurstBlockCount: network.BurstBlockCount, MaxBlockSize: network.MaxBlockSize}
	for _, tenant := range l.timeline.Tenants {
		bytesPerSecond, burstSize := l.timeline.GetQuota(tenant)
		description.Tenants = append(description.Tenants, history.Tenant{Name: tenant.Name, HasBacklog: tenant.Backlog > 0, BytesPerSecond: bytesPerSecond, BurstSize: burstSize})
		if l.submitters[tenant.Name], err = l.newSubmitter(l.Plan.DeriveToken(tenant.Name)); err != nil {
			return err
		}
	}
	l.recorder.Record(description)
	return nil
}

// submitBlob retries like a rollup, but drops a blob that exceeds its tenant's quota.
func (l *tenantLoad) submitBlob(ctx context.Context, scheduled scenario.Blob) {
	data, key := l.timeline.AppendBlob(nil, scheduled), fmt.Sprint(l.timeline.BlockSeed, scheduled.Index)
	submission := history.BlobSubmission{Tenant: scheduled.Tenant, Length: len(data), Digest: history.ComputeDigest(data), Started: history.Now()}
	defer func() { l.recorder.Record(submission) }()
	var uploadedAt atomic.Int64
	submitCtx := httptrace.WithClientTrace(client.WithIdempotencyKey(ctx, key), &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { uploadedAt.Store(int64(history.Now())) },
	})
	for {
		receipt, err := l.submitters[scheduled.Tenant].SubmitBlob(submitCtx, scheduled.Tenant, data)
		submission.Time, submission.Uploaded = history.Now(), history.Time(uploadedAt.Load())
		switch refusal, isRefusal := errors.AsType[*client.SubmitError](err); {
		case err == nil:
			submission.Height, submission.Offset = receipt.Height, receipt.Offset
			l.addReceipt(ctx, receipt, submission.Time, packedBlob{scheduled, blob.Entry{
				Namespace: scheduled.Tenant, Offset: receipt.Offset, Length: len(data),
				Key: blob.ScopeKey(scheduled.Tenant, header.HashKey(key)), Content: blob.HashContent(data),
			}})
			return
		case isRefusal && refusal.StatusCode < http.StatusInternalServerError:
			submission.Error, submission.IsOverQuota = err.Error(), refusal.StatusCode == http.StatusTooManyRequests
			return
		case !timing.Sleep(ctx, submitRetryInterval):
			submission.Error = "no receipt before the end of the run: " + err.Error()
			return
		}
	}
}

// addReceipt records a block at its first receipt. Its latency runs from its sealing, or else from the time of that blob.
func (l *tenantLoad) addReceipt(ctx context.Context, receipt client.Receipt, receivedAt history.Time, packed packedBlob) {
	l.mutex.Lock()
	block, isKnown := l.blocks[receipt.Height]
	if !isKnown {
		block = &blobBlock{submission: history.Submission{
			Sequence: len(l.timeline.Blocks) + int(receipt.Height), Height: receipt.Height, Header: history.Hash(receipt.HeaderHash),
			Honest: true, IsPacked: true, Expected: history.ExpectAvailable,
			Size: receipt.Header.Commitment.BlockLength, Certified: receivedAt,
		}}
		l.blocks[receipt.Height] = block
	}
	block.blobs = append(block.blobs, packed)
	l.mutex.Unlock()
	if !isKnown {
		sealedAt := l.fetchSubmissionTime(ctx, report.Block{Height: receipt.Height, HeaderHash: block.submission.Header})
		block.submission.Scheduled = cmp.Or(sealedAt, history.FromTime(l.Start.GetTime(packed.At)))
		period := l.timeline.GetPeriod(scenario.Duration(block.submission.Scheduled.Sub(history.FromTime(l.Start.GetTime(0)))))
		block.submission.Behavior, block.submission.VerdictP99Limit, block.submission.CountLimits = period.Label, time.Duration(period.VerdictP99), period.Counts
		l.recorder.Record(block.submission)
	}
}

// recordDigests builds each block from the submitted bytes and the receipts alone, for the checks of reads and rebuilds.
func (l *tenantLoad) recordDigests() {
	for _, block := range l.blocks {
		slices.SortFunc(block.blobs, func(left, right packedBlob) int { return cmp.Compare(left.entry.Offset, right.entry.Offset) })
		index := make(blob.Index, len(block.blobs))
		for position, packed := range block.blobs {
			index[position] = packed.entry
		}
		if !slices.IsSortedFunc(index, func(left, right blob.Entry) int { return cmp.Compare(left.Namespace, right.Namespace) }) {
			continue // Without a digest, the checks of the block fail.
		}
		data := blob.EncodeIndex(index)
		for _, packed := range block.blobs {
			data = l.timeline.AppendBlob(data, packed.Blob)
		}
		block.submission.Digest = history.ComputeDigest(data)
		l.recorder.Record(block.submission)
	}
}

// scanBlobs reads every namespace of every block that the devnet has submitted.
func (r *runner) scanBlobs(ctx context.Context) {
	r.updateBlocks(ctx)
	var reads []history.BlobRead
	for _, block := range r.listBlocks() {
		for _, tenant := range r.timeline.Tenants {
			if r.isOwed(block) {
				reads = append(reads, history.BlobRead{Tenant: tenant.Name, Height: block.Height})
			}
		}
	}
	forEach(reads, maxConcurrentScans, func(read history.BlobRead) {
		var prunedErr error
		list, err := retryFetch(ctx, fetchRetryInterval, func(ctx context.Context) (client.BlobList, error) {
			list, err := r.reader.GetBlobs(ctx, read.Height, read.Tenant)
			if errors.Is(err, client.ErrPruned) {
				prunedErr, err = err, nil
			}
			return list, err
		})
		if err = cmp.Or(err, prunedErr); err != nil {
			read.Error = err.Error()
		}
		for _, stored := range list.Blobs {
			read.Blobs = append(read.Blobs, history.ReadBlob{Offset: stored.Offset, Digest: history.ComputeDigest(stored.Data)})
		}
		if ctx.Err() == nil {
			r.recorder.Record(read)
		}
	})
}
