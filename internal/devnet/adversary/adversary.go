// Package adversary implements the malicious nodes of the devnet. They speak
// the real protocol: a colluding server runs the honest implementation behind a
// wrapper that filters and adds messages. docs/adversary.md lists the behaviors.
package adversary

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/adversary/linkability"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

// Config is all that a malicious server knows besides its own key.
type Config struct {
	Timeline *scenario.Timeline
	// StartPath is the file in which the devnet publishes the start time.
	StartPath string
	// History receives the producer's submissions and releases.
	History *history.Writer
	// LogDirectory receives the observations of a recording relay.
	LogDirectory string
	Relay        relay.Options
}

// Validate checks the behaviors and options of every block and group.
func Validate(timeline *scenario.Timeline) error {
	for blockIndex := range timeline.Blocks {
		if _, err := attack.New(timeline, blockIndex); err != nil {
			return fmt.Errorf("block %d: %w", blockIndex+1, err)
		}
	}
	accepted := map[scenario.Role][]string{
		scenario.RoleRelay: {attack.Obstruct, linkability.Behavior, attack.Steer},
		scenario.RoleLight: slices.Sorted(maps.Keys(clientBehaviors)),
	}
	for _, group := range timeline.Groups {
		if _, err := attack.NewInterference(group); err != nil {
			return fmt.Errorf("group %q: %w", group.Name, err)
		}
		if slices.ContainsFunc(group.Nodes.ListNodes(), func(node scenario.Node) bool {
			return timeline.IsJoining(node) && !FollowsEpochs(timeline, node) && timeline.IsMalicious(node)
		}) {
			return fmt.Errorf("group %q: colluding storage nodes and relays run only in the first epoch; set epoch = 1", group.Name)
		}
		for role := range group.Nodes {
			needsBehavior := role == scenario.RoleLight && group.Collude
			if (group.Behavior != "" || needsBehavior) && !slices.Contains(accepted[role], group.Behavior) {
				return fmt.Errorf("group %q: unknown behavior %q for role %s, expected one of %v", group.Name,
					group.Behavior, role, accepted[role])
			}
		}
	}
	return nil
}

// RunServer runs the malicious version of runtime's role in one epoch, until ctx ends.
func RunServer(ctx context.Context, runtime *service.Runtime, config Config) error {
	config.Timeline = config.Timeline.ViewEpoch(runtime.Network.Epoch)
	switch {
	case runtime.Self.Role == roster.RoleProducer:
		return runtime.Run(ctx, startProducer(runtime, config)...)
	case runtime.Self.Role == roster.RoleStorage:
		return runStorage(ctx, runtime)
	case !isColluding(config.Timeline, runtime.Self):
		return linkability.RunRelay(ctx, runtime, config.Relay, config.LogDirectory)
	default:
		return runRelay(ctx, runtime, config.Relay, config.Timeline, config.LogDirectory)
	}
}

func convertNodeID(id roster.NodeID) scenario.Node {
	return scenario.Node{Role: scenario.Role(id.Role.String()), Index: id.Index}
}

// findActiveGroup returns the first of node's groups whose behavior departs from the protocol, or the zero value.
func findActiveGroup(timeline *scenario.Timeline, node scenario.Node) scenario.Group {
	for _, group := range timeline.ListGroups(node) {
		if group.Behavior != "" && group.Behavior != linkability.Behavior {
			return group
		}
	}
	return scenario.Group{}
}

// isColluding is false for a relay that only records.
func isColluding(timeline *scenario.Timeline, id roster.NodeID) bool {
	node := convertNodeID(id)
	return findActiveGroup(timeline, node).Behavior != "" ||
		slices.ContainsFunc(timeline.ListGroups(node), func(group scenario.Group) bool { return group.Collude })
}

// serverSet divides the servers of one role. Both lists are in roster order.
type serverSet struct{ honest, colluding []roster.NodeID }

func newServerSet(network *roster.Network, timeline *scenario.Timeline, role roster.Role) (set serverSet) {
	for _, id := range network.ListNodes(role) {
		if isColluding(timeline, id) {
			set.colluding = append(set.colluding, id)
		} else {
			set.honest = append(set.honest, id)
		}
	}
	return set
}
