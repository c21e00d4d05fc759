package sampler

import "github.com/baltra/dasnet/internal/sampler/step"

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

// Summary is the part of a node's state that takes constant time to read.
type Summary struct {
	Head uint64
	// FirstHeight is the lowest height that the node follows, or 0. Unlike that of Progress, it does not move past unused heights.
	FirstHeight uint64
	// HasAllConnections means that the open connections include an honest relay.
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
