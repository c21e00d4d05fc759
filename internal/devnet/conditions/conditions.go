// Package conditions turns the link, partition and clock events of a timeline
// into the Dial and Now functions of the nodes in one process. The nodes
// themselves contain no fault injection.
package conditions

import (
	"encoding/binary"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/netem"
)

// Endpoint is the network and the clock of one local node.
type Endpoint struct {
	*netem.Emulator
	clockOffset atomic.Int64 // nanoseconds
}

// Now returns the node's wall-clock time.
func (endpoint *Endpoint) Now() time.Time {
	return time.Now().Add(time.Duration(endpoint.clockOffset.Load()))
}

// Injector holds the conditions in force. Only one goroutine may call Apply.
type Injector struct {
	timeline  *scenario.Timeline
	endpoints map[scenario.Node]*Endpoint
	// targets maps the host:port that a node may dial to the server behind it.
	targets map[string]scenario.Node
	// links holds the access link of every server and local node.
	links      map[scenario.Node]scenario.Link
	partitions []scenario.Event
}

// NewInjector returns the conditions before the first event, for localNodes.
func NewInjector(timeline *scenario.Timeline, network *roster.Network, localNodes ...scenario.Node) *Injector {
	injector := &Injector{
		timeline:  timeline,
		endpoints: map[scenario.Node]*Endpoint{},
		targets:   map[string]scenario.Node{},
		links:     map[scenario.Node]scenario.Link{},
	}
	for _, id := range network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		member, _ := network.GetMember(id)
		injector.addTarget(plan.FromNodeID(id), member.Address, member.LightURL)
	}
	for _, node := range localNodes {
		injector.endpoints[node] = &Endpoint{Emulator: netem.NewEmulator()}
		injector.resetLink(node)
	}
	injector.updateRules()
	return injector
}

// NewPlanInjector is NewInjector with the servers of every epoch of run.
func NewPlanInjector(run *plan.Plan, network *roster.Network, localNodes ...scenario.Node) *Injector {
	injector := NewInjector(run.Timeline, network, localNodes...)
	for _, host := range run.Hosts {
		for _, server := range host.Servers {
			address, lightURL := host.GetAddresses(server)
			injector.addTarget(server.Node, address, lightURL)
		}
	}
	injector.updateRules()
	return injector
}

func (injector *Injector) addTarget(node scenario.Node, address, lightURL string) {
	injector.targets[address] = node
	if parsed, err := url.Parse(lightURL); err == nil && parsed.Host != "" {
		injector.targets[parsed.Host] = node
	}
	injector.resetLink(node)
}

// GetEndpoint returns the endpoint of a local node.
func (injector *Injector) GetEndpoint(node scenario.Node) *Endpoint { return injector.endpoints[node] }

// resetLink gives node the link of the last of its groups that defines one.
func (injector *Injector) resetLink(node scenario.Node) {
	injector.links[node] = scenario.Link{}
	for _, group := range injector.timeline.ListGroups(node) {
		if group.Link != (scenario.Link{}) {
			injector.links[node] = group.Link
		}
	}
}

// Apply executes event if it concerns links or clocks, and ignores it otherwise.
func (injector *Injector) Apply(event scenario.Event) {
	switch event.Action {
	case scenario.ActionClockOffset:
		for node, endpoint := range injector.endpoints {
			if event.Nodes.Contains(node) {
				endpoint.clockOffset.Store(int64(event.Offset))
			}
		}
	case scenario.ActionSetLink, scenario.ActionResetLink:
		for _, node := range event.Nodes.ListNodes() {
			if injector.links[node] = event.Link; event.Action == scenario.ActionResetLink {
				injector.resetLink(node)
			}
		}
		injector.updateRules()
	case scenario.ActionPartition:
		injector.partitions = append(injector.partitions, event)
		injector.updateRules()
	case scenario.ActionHeal:
		injector.partitions = slices.DeleteFunc(injector.partitions, func(partition scenario.Event) bool {
			return event.PartitionID == 0 || event.PartitionID == partition.PartitionID
		})
		injector.updateRules()
	}
}

// updateRules gives every endpoint its rules. Nodes with the same link, region and
// side in every partition share one rule map.
func (injector *Injector) updateRules() {
	type class struct {
		link   scenario.Link
		region int
		sides  string
	}
	rulesByClass := map[class]netem.Rules{}
	for node, endpoint := range injector.endpoints {
		var sides []byte
		for _, partition := range injector.partitions {
			sides, _ = binary.Append(sides, binary.BigEndian, []bool{partition.Nodes.Contains(node), partition.Peers.Contains(node)})
		}
		key := class{injector.links[node], injector.timeline.RoundTrips.GetRegion(node), string(sides)}
		if _, found := rulesByClass[key]; !found {
			rulesByClass[key] = injector.computeRules(node)
		}
		endpoint.SetRules(rulesByClass[key])
	}
}

func (injector *Injector) computeRules(node scenario.Node) netem.Rules {
	bandwidth := int64(injector.links[node].Bandwidth)
	rules := netem.Rules{Targets: map[string]netem.Link{}, UplinkBitsPerSecond: bandwidth, DownlinkBitsPerSecond: bandwidth}
	for address, target := range injector.targets {
		rules.Targets[address] = netem.Link{
			Send:    injector.computeDirection(node, target),
			Receive: injector.computeDirection(target, node),
		}
	}
	return rules
}

// computeDirection returns the conditions of traffic that crosses the access links of both nodes.
func (injector *Injector) computeDirection(sender, receiver scenario.Node) netem.Direction {
	senderLink, receiverLink := injector.links[sender], injector.links[receiver]
	return netem.Direction{
		Delay:  time.Duration(senderLink.Delay+receiverLink.Delay) + injector.timeline.RoundTrips.GetDelay(sender, receiver),
		Loss:   float64(1 - (1-senderLink.Loss)*(1-receiverLink.Loss)),
		Jitter: time.Duration(senderLink.Jitter + receiverLink.Jitter),
		Blocked: slices.ContainsFunc(injector.partitions, func(partition scenario.Event) bool {
			return partition.Nodes.Contains(sender) && partition.Peers.Contains(receiver) ||
				!partition.OneWay && partition.Nodes.Contains(receiver) && partition.Peers.Contains(sender)
		}),
	}
}

// AffectsServer reports whether the timeline changes the clock of server or
// any link between servers, so that server needs an Injector.
func AffectsServer(timeline *scenario.Timeline, server scenario.Node) bool {
	for _, group := range timeline.Groups {
		if group.Link != (scenario.Link{}) && hasServers(group.Nodes) {
			return true
		}
	}
	return len(timeline.RoundTrips) > 0 || slices.ContainsFunc(timeline.Events, func(event scenario.Event) bool {
		switch {
		case event.External:
			return false
		case event.Action == scenario.ActionPartition:
			return hasServers(event.Nodes) && hasServers(event.Peers)
		case event.Action == scenario.ActionSetLink:
			return hasServers(event.Nodes)
		}
		return event.Action == scenario.ActionClockOffset && event.Nodes.Contains(server)
	})
}

// AffectsLinks reports whether the timeline delays, limits or blocks any link.
func AffectsLinks(timeline *scenario.Timeline) bool {
	return len(timeline.RoundTrips) > 0 ||
		slices.ContainsFunc(timeline.Groups, func(group scenario.Group) bool { return group.Link != scenario.Link{} }) ||
		slices.ContainsFunc(timeline.Events, func(event scenario.Event) bool {
			return !event.External && (event.Action == scenario.ActionPartition || event.Action == scenario.ActionSetLink)
		})
}

func hasServers(nodes scenario.NodeSet) bool {
	return len(nodes[scenario.RoleProducer])+len(nodes[scenario.RoleStorage])+len(nodes[scenario.RoleRelay]) > 0
}
