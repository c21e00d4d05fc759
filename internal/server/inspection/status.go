package inspection

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
)

const (
	voteHeightCount = 16
	// After jointCertificateTimeout, only the storage nodes' votes for a block count.
	jointCertificateTimeout = 2 * time.Second
)

// StatusReport lists the producers, the storage nodes and the relays.
type StatusReport struct {
	// Head is the median of the servers' heads.
	Head uint64 `json:"head"`
	// RecentBlockCount is the number of certificates that RecentVoteCount covers.
	RecentBlockCount int `json:"recent_blocks"`
	// OmitsRelayVotes means that the network file lacks the keys that verify them.
	OmitsRelayVotes bool `json:"omits_relay_votes,omitzero"`
	// Parameters are those of the epoch in the caller's network file.
	Parameters Parameters     `json:"parameters"`
	Members    []MemberStatus `json:"members"`
}

// MemberStatus is a member's own report, except for LightError, and RecentVoteCount, which comes from verified certificates.
type MemberStatus struct {
	Member
	IsReachable bool `json:"reachable"`
	Report
	RoleReport
	// LightError says why the caller cannot connect to a relay as a light node.
	LightError      string `json:"light_error,omitempty"`
	RecentVoteCount int    `json:"recent_votes"`
	Error           string `json:"error,omitempty"`
}

// GetStatus always returns a report, and an error too if no member is reachable.
func (i *Inspector) GetStatus(ctx context.Context) (StatusReport, error) {
	members := i.queryMembers(ctx, roster.RoleProducer, roster.RoleStorage, roster.RoleRelay)
	members = mapConcurrently(members, len(members), func(member MemberStatus) MemberStatus { return i.addRoleStatus(ctx, member) })
	head, prunedHeight := getMedianHeights(members)
	var heights []uint64
	for offset := range min(head-prunedHeight, voteHeightCount) {
		heights = append(heights, head-offset)
	}
	signerSets := mapConcurrently(i.findEntries(ctx, heights), maxRequestCount, func(entry retrieval.Entry) roster.NodeSet {
		return i.findSigners(ctx, entry)
	})
	for _, signers := range signerSets {
		for index, member := range members {
			if signers.Has(member.id) {
				members[index].RecentVoteCount++
			}
		}
	}
	report := StatusReport{Head: head, RecentBlockCount: len(signerSets), Members: members, Parameters: getParameters(i.network), OmitsRelayVotes: i.network.RelayKeys() == nil}
	if !slices.ContainsFunc(members, func(member MemberStatus) bool { return member.IsReachable }) {
		return report, errors.New("no member is reachable")
	}
	return report, nil
}

func (i *Inspector) addRoleStatus(ctx context.Context, member MemberStatus) MemberStatus {
	switch {
	case !member.IsReachable:
	case member.id.Role != roster.RoleRelay:
		report, err := fetchJSON[RoleReport](ctx, i.fetcher, member.id, kindGetRoleStatus)
		if report.ProducerState = sanitizeText(report.ProducerState); err == nil {
			member.RoleReport = report
		}
	case i.ProbeRelay != nil:
		if err := i.ProbeRelay(ctx, member.id.Index); err != nil {
			member.LightError = describeError(err)
		}
	}
	return member
}

// GetRole returns the member's role.
func (m Member) GetRole() roster.Role { return m.id.Role }

func (i *Inspector) findSigners(ctx context.Context, entry retrieval.Entry) roster.NodeSet {
	ctx, cancel := context.WithTimeout(ctx, jointCertificateTimeout)
	defer cancel()
	signers := entry.Certificate.GetSigners(i.network)
	if joint, err := i.fetcher.WaitForJointCertificate(ctx, entry.Header.Hash()); err == nil {
		maps.Copy(signers, joint.GetSigners(i.network))
	}
	return signers
}
