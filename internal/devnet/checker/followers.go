package checker

import (
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

func hasFollowers(in *input) bool { return len(history.Select[history.FollowerGroup](in.history)) > 0 }

// checkFollowers validates that every follower gets, for each block of its heights, exactly the blobs that its tenant's receipts name.
func checkFollowers(in *input, found *finding) {
	var observations []*report.Observation
	for _, block := range in.blocks {
		observations = append(observations, block.Observation)
	}
	matchCount := 0
	for _, list := range report.ListFollowedLists(in.history, observations) {
		var expected []history.ReadBlob
		for _, submission := range list.Blobs {
			expected = append(expected, history.ReadBlob{Offset: submission.Offset, Digest: submission.Digest})
		}
		followed, resultCount := block{Observation: list.Block}, 0
		for _, result := range list.Results {
			switch resultCount += len(result.Times); {
			case result.Error != "":
				found.addViolation("%d followers of %s at gateway %d failed at %s: %s", len(result.Times), list.Tenant, list.Gateway, followed, result.Error)
			case result.Checksum != history.ComputeListChecksum(followed.Header, expected):
				found.addViolation("%d followers of %s at gateway %d got other blobs from %s than its %d receipts name",
					len(result.Times), list.Tenant, list.Gateway, followed, len(expected))
			default:
				matchCount += len(result.Times)
			}
		}
		if resultCount != list.FollowerCount {
			found.addViolation("the %d followers of %s at gateway %d got %d results for %s", list.FollowerCount, list.Tenant, list.Gateway, resultCount, followed)
		}
	}
	found.setEvidence(matchCount > 0, "no follower got a block", "%d lists of blobs reached their followers exactly and in order", matchCount)
}
