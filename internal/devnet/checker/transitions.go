package checker

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

func hasTransitions(in *input) bool { return in.run.TransitionCount > 0 }

// checkTransitions validates that each transition has exactly one link, which all servers
// share, and that each epoch has available blocks, all of which carry its number.
func checkTransitions(in *input, found *finding) {
	links, refusedCount, slowest := listLinks(in, found)
	chains := history.Select[history.ServerChain](in.history)
	for _, chain := range chains {
		switch {
		case chain.Error != "":
			found.addViolation("%s did not supply its links: %s", chain.Node, chain.Error)
		case len(chain.Links) > len(links) || !slices.Equal(chain.Links, links[:len(chain.Links)]):
			found.addViolation("%s has other links than those that were published", chain.Node)
		case chain.IsMember && len(chain.Links) < len(links):
			found.addViolation("%s has %d of the %d links", chain.Node, len(chain.Links), len(links))
		}
	}
	if in.isInterrupted {
		found.setEvidence(len(links) > 0, "no link before the interruption", "%d links before the interruption", len(links))
		return
	}
	if len(links) < in.run.TransitionCount || len(chains) == 0 {
		found.addViolation("%d of %d transitions have a link, and %d servers were asked for theirs", len(links), in.run.TransitionCount, len(chains))
	}
	blockCounts := countBlocksByEpoch(in, links, found)
	if index := slices.Index(blockCounts, 0); index >= 0 {
		found.addViolation("no block of epoch %d was available", index+1)
	}
	found.setEvidence(len(links) > 0, "no link", "%d links on %d servers, the slowest after %s; %d other proposals refused; available blocks by epoch: %v",
		len(links), len(chains), slowest.Round(time.Millisecond), refusedCount, blockCounts)
}

// listLinks returns the links of the epochs from 2 on, up to the first epoch without one.
func listLinks(in *input, found *finding) (links []history.Link, refusedCount int, slowest time.Duration) {
	proposals := groupEvents(in.history, func(proposal history.Proposal) uint32 { return proposal.Epoch })
	for epoch := uint32(2); len(proposals[epoch]) > 0; epoch++ {
		var accepted []history.Link
		for _, proposal := range proposals[epoch] {
			switch {
			case proposal.Error != "":
				refusedCount++
			case proposal.Kind == history.ProposalForged || proposal.Kind == history.ProposalReplayed:
				found.addViolation("a %s proposal for epoch %d was certified", proposal.Kind, epoch)
			default:
				accepted, slowest = append(accepted, proposal.Link), max(slowest, proposal.Time.Sub(proposal.Started))
			}
		}
		if accepted = slices.Compact(accepted); len(accepted) == 0 {
			found.addViolation("epoch %d has no link: %s", epoch, proposals[epoch][len(proposals[epoch])-1].Error)
			break
		} else if len(accepted) > 1 {
			found.addViolation("epoch %d has %d links", epoch, len(accepted))
		}
		links = append(links, accepted[0])
	}
	return links, refusedCount, slowest
}

// countBlocksByEpoch counts the blocks that light nodes found available, or, in a run without any, the certified ones.
func countBlocksByEpoch(in *input, links []history.Link, found *finding) []int {
	headerEpochs := groupEvents(in.history, func(event history.HeaderEpoch) history.Hash { return event.Header })
	counts := make([]int, len(links)+1)
	for _, block := range in.blocks {
		if block.FirstAvailable == 0 && (len(in.lights) > 0 || !block.IsCertified()) {
			continue
		}
		epochIndex := len(links)
		for epochIndex > 0 && links[epochIndex-1].FirstHeight > block.Height {
			epochIndex--
		}
		counts[epochIndex]++
		for _, recorded := range headerEpochs[block.Header] {
			if int(recorded.Epoch) != epochIndex+1 {
				found.addViolation("%s is available with the keys of epoch %d, but its height belongs to epoch %d", block, recorded.Epoch, epochIndex+1)
			}
		}
	}
	return counts
}
