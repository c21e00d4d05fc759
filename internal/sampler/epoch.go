package sampler

import (
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

// maxTrustedRank bounds the ranks of connections that count as a random draw. If a third of the
// relays collude, they have connections.MaxCount of a node's first maxTrustedRank with a probability of 0.4%.
const maxTrustedRank = connections.MaxCount * 3 / 2

// EndEpoch makes endHeight, at which the next epoch starts, and all higher heights invalid. It removes their blocks and verdicts.
func (s *Sampler) EndEpoch(endHeight uint64) {
	s.environment.EndHeight = endHeight
	s.blocks.RemoveInvalidHeights()
	s.backlog.RemoveInvalidHeights()
}

// IsFollowing reports whether the node owes a verdict on every block from a height that it has already chosen.
func (s *Sampler) IsFollowing() bool { return s.backlog.IsFollowing() }

// FollowWholeEpoch makes a node that has not chosen its first height start at the epoch's.
func (s *Sampler) FollowWholeEpoch() { s.backlog.FollowWholeEpoch() }

// InheritStartTime makes a new node follow the blocks that were certified since other, of another epoch, began to.
func (s *Sampler) InheritStartTime(other *Sampler) { s.backlog.InheritStartTime(other.backlog) }

// SetIdleConnectionCount makes an on-demand node hold up to count connections while it has no request.
func (s *Sampler) SetIdleConnectionCount(count int) { s.backlog.SetIdleConnectionCount(count) }

// HasHonestConnection reports whether the connections include an honest relay even if most honest ones have been
// switched off, which leaves colluders all of them: they are over a third of the roster, or near the top of the node's ranks.
func (s *Sampler) HasHonestConnection() bool {
	table := s.connections
	isThird := table.TargetCount > connections.GetFaultLimit(len(table.RelayRanks))
	return step.CountElements(table.List(), func(c *connections.Connection) bool {
		return table.IsResponsive(c) && (isThird || table.RelayRanks[c.RelayIndex] < maxTrustedRank)
	}) >= table.TargetCount
}

// Summary is the part of a node's state that takes constant time to read.
type Summary struct {
	Head uint64
	// FirstHeight is the lowest height that the node follows, or 0. Unlike that of Progress, it does not move past unused heights.
	FirstHeight                                   uint64
	IsConnected, HasConnection, HasAllConnections bool
	HasBlocks                                     bool
}

// GetSummary returns the current Summary.
func (s *Sampler) GetSummary() Summary {
	responsiveCount := step.CountElements(s.connections.List(), s.connections.IsResponsive)
	return Summary{
		Head: s.blocks.Head(), FirstHeight: s.backlog.FirstHeight(), HasBlocks: s.blocks.HasAnyBlock(),
		IsConnected: s.connections.IsConnected(), HasConnection: responsiveCount > 0, HasAllConnections: responsiveCount >= s.connections.TargetCount,
	}
}
