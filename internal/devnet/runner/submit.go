package runner

import (
	"context"
	"errors"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/history"
	"github.com/baltra/dasnet/internal/producer"
)

const (
	submitRetryInterval = 250 * time.Millisecond
	// maxPendingBytes bounds the memory of the blocks that await a certificate.
	maxPendingBytes = 512 << 20
)

// getScheduledBlock returns the block at blockIndex of the timeline or of the steady load.
func (r *runner) getScheduledBlock(blockIndex int) (scenario.Block, bool) {
	switch {
	case blockIndex >= 0 && r.Plan.SteadyLoad:
		return r.timeline.NewHonestBlock(blockIndex), true
	case blockIndex >= 0 && blockIndex < len(r.timeline.Blocks):
		return r.timeline.Blocks[blockIndex], true
	}
	return scenario.Block{}, false
}

// submitBlocks submits each block at its time, however long earlier ones take.
// A malicious producer follows the timeline by itself and records the outcomes.
func (r *runner) submitBlocks(ctx context.Context) {
	if !r.isProducerHost() {
		return
	}
	submitter, err := client.NewSubmitter(r.findProducer().HTTP, client.SubmitterOptions{Token: os.Getenv(producer.TokenVariable), HTTPClient: httpClient})
	if err != nil {
		r.recordFailure(err)
		return
	}
	isMalicious := r.timeline.IsMalicious(scenario.Node{Role: scenario.RoleProducer})
	pendingBytes := semaphore.NewWeighted(maxPendingBytes)
	var submissions sync.WaitGroup
	defer submissions.Wait()
	for blockIndex := 0; ; blockIndex++ {
		block, found := r.getScheduledBlock(blockIndex)
		if !found {
			return
		}
		if recorded, found := r.tally.GetBlock(blockIndex, 0); found && recorded.Certified.IsFinite() {
			continue // The runner was restarted.
		}
		submission := history.Submission{
			Sequence: blockIndex, Scheduled: history.FromTime(r.Start.GetTime(block.At)),
			Behavior: block.Label, Expected: block.Expect, Size: block.Size, Delayed: block.Delayed,
		}
		var data []byte
		if !isMalicious {
			data = r.timeline.GenerateBlock(block)
			submission.Digest = history.ComputeDigest(data)
		}
		if !r.Start.WaitUntil(ctx, block.At) {
			return
		}
		if !pendingBytes.TryAcquire(int64(len(data))) {
			submission.Error = "not submitted: too many blocks await a certificate"
		}
		r.recorder.Record(submission)
		if !isMalicious && submission.Error == "" {
			submissions.Go(func() {
				defer pendingBytes.Release(int64(len(data)))
				r.submitBlock(ctx, submitter, submission, data)
			})
		}
	}
}

// submitBlock retries like a rollup, until the block is certified or refused for good.
func (r *runner) submitBlock(ctx context.Context, submitter *client.Submitter, submission history.Submission, data []byte) {
	// An earlier runner may have submitted a block that is overdue.
	for isRepeated := history.Now().Sub(submission.Scheduled) > submitRetryInterval; ; isRepeated = true {
		receipt, err := submitter.Submit(ctx, data)
		if err == nil {
			submission.Height, submission.Header, submission.Certified = receipt.Height, history.Hash(receipt.HeaderHash), history.Now()
			r.recorder.Record(submission)
			if isRepeated {
				r.recordDuplicates(ctx, submission, receipt.Header.Commitment)
			}
			return
		}
		refusal, isRefusal := errors.AsType[*client.SubmitError](err)
		if isRefusal && refusal.Receipt.Height != 0 {
			submission.Height, submission.Header = refusal.Receipt.Height, history.Hash(refusal.Receipt.HeaderHash)
			r.recorder.Record(submission)
		}
		if isRefusal && refusal.StatusCode < http.StatusInternalServerError || !plan.Sleep(ctx, submitRetryInterval) {
			if submission.Error = err.Error(); errors.Is(err, context.Canceled) {
				submission.Error = "not certified before the end of the run"
			}
			r.recorder.Record(submission)
			return
		}
	}
}

// recordDuplicates records, as variants, the earlier heights at which attempts
// whose replies were lost got the same block certified.
func (r *runner) recordDuplicates(ctx context.Context, submission history.Submission, commitment client.Commitment) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	hasReceipt := map[uint64]bool{}
	for _, block := range r.tally.ListBlocks(0) {
		hasReceipt[block.Height] = block.Certified.IsFinite()
	}
	for height := submission.Height - 1; height > 0 && ctx.Err() == nil; height-- {
		if hasReceipt[height] {
			continue
		}
		if certified, err := r.reader.FindByHeight(ctx, height); err == nil && certified.Header.Commitment == commitment {
			submission.Variant++
			submission.Height, submission.Header = height, history.Hash(certified.Header.Hash())
			r.recorder.Record(submission)
		}
	}
}
