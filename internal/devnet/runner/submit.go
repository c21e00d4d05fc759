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
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/producer"
)

const (
	submitRetryInterval = 250 * time.Millisecond
	// generationLead is how long before its time a block is generated, so that this does not delay the previous one on a small host.
	generationLead = scenario.Duration(time.Second)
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

func (r *runner) getOperatorToken() string {
	if len(r.timeline.Tenants) > 0 {
		return r.Plan.DeriveToken(plan.OperatorName)
	}
	return os.Getenv(producer.TokenVariable)
}

// newSubmitter returns a client of this host's producers.
func (r *runner) newSubmitter(token string) (*client.Submitter, error) {
	var standbyURLs []string
	for _, standby := range r.listStandbys() {
		standbyURLs = append(standbyURLs, standby.HTTP)
	}
	return client.NewSubmitter(r.findProducer().HTTP, client.SubmitterOptions{
		Token: token, HTTPClient: httpClient, StandbyURLs: standbyURLs,
		AllowPlaintextToken: true, // The producer runs on this host, whatever its address.
	})
}

// submitBlocks submits each block at its time, however long earlier ones take.
// A malicious producer follows the timeline by itself and records the outcomes.
func (r *runner) submitBlocks(ctx context.Context) {
	if !r.isProducerHost() {
		return
	}
	submitter, err := r.newSubmitter(r.getOperatorToken())
	if err != nil {
		r.recordFailure(err)
		return
	}
	isMalicious := r.timeline.IsMalicious(scenario.Node{Role: scenario.RoleProducer})
	pendingBytes := semaphore.NewWeighted(maxPendingBytes)
	var submissions sync.WaitGroup
	// uncertain holds, by digest, the submissions that may have a header without a receipt.
	uncertain, uncertainMutex := map[history.Hash]history.Submission{}, new(sync.Mutex)
	defer r.claimExternalBlocks(ctx, uncertain)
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
			Honest: block.Behavior == scenario.BehaviorHonest, VerdictP99Limit: time.Duration(block.VerdictP99),
			ReceiptLimit: time.Duration(block.ReceiptMax), CountLimits: block.Counts,
		}
		if !r.Start.WaitUntil(ctx, block.At-generationLead) {
			return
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
				if result, attemptCount := r.submitBlock(ctx, submitter, submission, data); attemptCount > 1 || result.Header.IsZero() || block.At < r.launchOffset {
					uncertainMutex.Lock()
					defer uncertainMutex.Unlock()
					uncertain[result.Digest] = result
				}
			})
		}
	}
}

// submitBlock retries like a rollup, until the block is certified or refused for
// good. It returns the recorded submission and the number of attempts.
func (r *runner) submitBlock(ctx context.Context, submitter *client.Submitter, submission history.Submission, data []byte) (history.Submission, int) {
	for attemptCount := 1; ; attemptCount++ {
		receipt, err := submitter.Submit(ctx, data)
		refusal, isRefusal := errors.AsType[*client.SubmitError](err)
		if err == nil {
			submission.Certified = history.Now()
		} else if isRefusal {
			receipt = refusal.Receipt
		}
		if receipt.Height != 0 {
			submission.Height, submission.Header = receipt.Height, history.Hash(receipt.HeaderHash)
			r.recorder.Record(submission)
		}
		switch {
		case err == nil:
			return submission, attemptCount
		case isRefusal && refusal.StatusCode < http.StatusInternalServerError:
			submission.Error = err.Error()
		case timing.Sleep(ctx, submitRetryInterval):
			continue
		default:
			submission.Error = "no receipt before the end of the run"
		}
		r.recorder.Record(submission)
		return submission, attemptCount
	}
}

// claimExternalBlocks attributes to submissions, by digest, the headers whose
// receipts a crash lost, or that have none yet. A retry may have put the same block at a second height,
// which becomes a variant.
func (r *runner) claimExternalBlocks(ctx context.Context, submissions map[history.Hash]history.Submission) {
	if len(submissions) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	r.updateTally()
	isSubmitted := map[uint64]bool{}
	for _, block := range r.tally.ListBlocks(0) {
		isSubmitted[block.Height] = block.Sequence >= 0
	}
	head, _ := r.reader.GetHead(ctx) // Without a quorum, no header is claimed.
	for height := head.Header.Height; height > 0 && ctx.Err() == nil; height-- {
		if isSubmitted[height] {
			continue
		}
		block, err := r.reader.GetByHeight(ctx, height)
		if errors.Is(err, client.ErrPruned) {
			return
		}
		if submission, found := submissions[history.ComputeDigest(block.Data)]; found {
			if submission.Height != 0 {
				submission.Variant++
			}
			submission.Height, submission.Header, submission.Certified = height, history.Hash(block.Header.Hash()), 0
			submissions[submission.Digest] = submission
			r.recorder.Record(submission)
		}
	}
}
