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

// describeExternalBlocks records the sizes and submission times of users' blocks
// that isDescribed lacks, and reports whether it found any.
func (r *runner) describeExternalBlocks(ctx context.Context, isDescribed map[externalState]bool) (found bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, block := range r.listBlocks() {
		state := externalState{block.HeaderHash, block.EverAvailable > 0}
		if block.Sequence >= 0 || isDescribed[state] {
			continue
		}
		isDescribed[state], found = true, true
		if signed, err := r.reader.FindSignedHeader(ctx, client.Hash(block.HeaderHash)); err == nil {
			r.recorder.Record(history.ExternalHeader{
				Header: block.HeaderHash, Size: signed.Commitment.BlockLength, Submitted: r.fetchSubmissionTime(ctx, block),
			})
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
