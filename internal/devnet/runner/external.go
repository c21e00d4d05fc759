package runner

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// externalState is a user's block before or after its first "available" verdict. The producer
// reports a submission time only once it has replied, so a slow block is described in both states.
type externalState struct {
	headerHash  history.Hash
	isAvailable bool
}

// maxDescriptionAttemptCount bounds the requests for an available block whose submission time no producer reports.
const maxDescriptionAttemptCount = 40

// describeExternalBlocks records the sizes and submission times of users' blocks, and reports whether it found a new state.
// A verdict can precede the producer's reply, so it asks again for an available block until that has a submission time.
func (r *runner) describeExternalBlocks(ctx context.Context, attemptCounts map[externalState]int) (found bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, block := range r.listBlocks() {
		state := externalState{block.HeaderHash, block.EverAvailable > 0}
		if block.Sequence >= 0 || attemptCounts[state] >= maxDescriptionAttemptCount {
			continue
		}
		attemptCounts[state]++
		isFirstAttempt, submittedAt := attemptCounts[state] == 1, history.Time(0)
		if signed, err := r.reader.FindSignedHeader(ctx, client.Hash(block.HeaderHash)); err == nil {
			if submittedAt = r.fetchSubmissionTime(ctx, block); isFirstAttempt || submittedAt != 0 {
				r.recorder.Record(history.ExternalHeader{Header: block.HeaderHash, Size: signed.Commitment.BlockLength, Submitted: submittedAt})
			}
		}
		if found = found || isFirstAttempt || submittedAt != 0; submittedAt != 0 || !state.isAvailable {
			attemptCounts[state] = maxDescriptionAttemptCount
		}
	}
	return found
}

// fetchSubmissionTime returns when block reached the producer, or zero if the producer does not report that.
func (r *runner) fetchSubmissionTime(ctx context.Context, block report.Block) history.Time {
	type blockStatus struct {
		HeaderHash  history.Hash `json:"header_hash"`
		SubmittedAt time.Time    `json:"submitted_at"`
	}
	for _, producer := range append(r.listStandbys(), r.findProducer()) {
		status, err := fetchJSON[blockStatus](ctx, url.UserPassword("", r.getOperatorToken()).String()+"@"+producer.HTTP, fmt.Sprintf("/v1/blocks/%d", block.Height))
		if err == nil && status.HeaderHash == block.HeaderHash && !status.SubmittedAt.IsZero() {
			return history.FromTime(status.SubmittedAt)
		}
	}
	return 0
}
