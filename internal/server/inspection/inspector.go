package inspection

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/transport"
)

// maxRequestCount bounds the concurrent header lookups, and the concurrent challenges to one node.
const maxRequestCount = 16

// Inspector queries the members of a network. It needs no key.
type Inspector struct {
	network *roster.Network
	fetcher *retrieval.Fetcher
	// chain contains network. It may be nil.
	chain *epoch.Chain
	// ProbeRelay, if set, makes GetStatus test each relay as a light node would; see ProbeLightURL.
	ProbeRelay func(ctx context.Context, relayIndex int) error
}

// NewInspector returns an Inspector that sends through requester.
func NewInspector(requester transport.Requester, network *roster.Network) *Inspector {
	return &Inspector{network: network, fetcher: retrieval.NewFetcher(requester, network, retrieval.Options{})}
}

// Member identifies a roster member in a report.
type Member struct {
	// Name is that in Epoch.
	Name    string `json:"name"`
	Epoch   uint32 `json:"epoch"`
	Address string `json:"address"`

	id roster.NodeID
}

// queryMembers returns what each member with one of roles reports about itself.
func (i *Inspector) queryMembers(ctx context.Context, roles ...roster.Role) []MemberStatus {
	nodes := i.network.ListNodes(roles...)
	return mapConcurrently(nodes, len(nodes), func(id roster.NodeID) MemberStatus {
		member, _ := i.network.GetMember(id)
		if i.chain != nil {
			member, _ = i.chain.FindMember(member.IdentityKey)
		}
		status := MemberStatus{Member: Member{id.String(), i.network.Epoch, member.Address, id}, IsReachable: true}
		var err error
		if status.Report, err = FetchReport(ctx, i.fetcher, id); err != nil {
			return MemberStatus{Member: status.Member, Error: describeError(err)}
		}
		status.PrunedHeight = max(status.PrunedHeight, max(i.network.FirstHeight, 1)-1) // Lower heights belong to other epochs.
		return status
	})
}

// getMedianHeights covers the reachable servers, so a minority of them cannot hide a height from an audit.
func getMedianHeights(statuses []MemberStatus) (head, prunedHeight uint64) {
	var heads, prunedHeights []uint64
	for _, status := range statuses {
		if status.IsReachable && status.id.Role != roster.RoleProducer {
			heads, prunedHeights = append(heads, status.Head), append(prunedHeights, status.PrunedHeight)
		}
	}
	if len(heads) == 0 {
		return 0, 0
	}
	slices.Sort(heads)
	slices.Sort(prunedHeights)
	head = heads[len(heads)/2]
	return head, min(head, prunedHeights[len(heads)/2])
}

// findEntries returns the verified entries of those heights that have a certified header.
func (i *Inspector) findEntries(ctx context.Context, heights []uint64) []retrieval.Entry {
	entries := mapConcurrently(heights, maxRequestCount, func(height uint64) retrieval.Entry {
		entry, _ := i.fetcher.FindByHeight(ctx, height) // A height may be unused, withheld or just pruned.
		return entry
	})
	return slices.DeleteFunc(entries, func(entry retrieval.Entry) bool { return !entry.IsCertified() })
}

func mapConcurrently[Input, Output any](inputs []Input, limit int, compute func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var group errgroup.Group
	group.SetLimit(limit)
	for index, input := range inputs {
		group.Go(func() error {
			outputs[index] = compute(input)
			return nil
		})
	}
	_ = group.Wait()
	return outputs
}

func describeError(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return "request timed out"
	}
	return sanitizeText(err.Error())
}

// sanitizeText truncates a member's text, and replaces the characters that could control a terminal.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, fmt.Sprintf("%.200s", text))
}
