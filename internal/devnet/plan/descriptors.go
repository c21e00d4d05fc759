package plan

import (
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/sampler"
)

const (
	// MaxSwarmSize is the largest number of light nodes in one process.
	MaxSwarmSize = 5000
	// minSwarmCapacity makes a very low limit of open files an error, instead of thousands of processes.
	minSwarmCapacity = 50

	// reservedDescriptorCount covers a process's files, listeners and HTTP clients.
	reservedDescriptorCount = 128
	// spareDescriptorsPerLight covers a light node's dials in progress and its connections that are closing.
	spareDescriptorsPerLight = 2
)

// countConnectionsPerLight returns the mean number of standing connections of a light node, which may have those of all
// epochs at once. Its epochs share the connection to a relay that stays, so only a relay that joins or leaves adds one.
func (plan *Plan) countConnectionsPerLight() int {
	previous := plan.Timeline.GetMembers(scenario.FirstEpoch)[scenario.RoleRelay]
	count := sampler.GetConnectionCount(len(previous))
	for _, transition := range plan.Timeline.Transitions {
		relays := transition.Members[scenario.RoleRelay]
		stayingCount := len(slices.DeleteFunc(slices.Clone(relays), func(index int) bool { return !slices.Contains(previous, index) }))
		sharedCount := min(sampler.GetConnectionCount(len(previous))*stayingCount/len(previous), sampler.GetConnectionCount(len(relays))*stayingCount/len(relays))
		// A relay that stays can also enter or leave the node's preferred ones.
		if count += sampler.GetConnectionCount(len(relays)) - sharedCount; stayingCount < max(len(previous), len(relays)) {
			count++
		}
		previous = relays
	}
	return count
}

// countConnectionsPerRelay returns the connections of light nodes to one relay while a third of the relays are down.
func (plan *Plan) countConnectionsPerRelay() (count int) {
	timeline := plan.Timeline
	for number := uint32(scenario.FirstEpoch); number <= timeline.GetLastEpoch(); number++ {
		relayCount := len(timeline.GetMembers(number)[scenario.RoleRelay])
		count = max(count, timeline.Network.LightCount*sampler.GetConnectionCount(relayCount)/(relayCount*2/3))
	}
	// Even if every other relay is replaced, a sixth more nodes prefer it in one of two epochs than in one.
	return count + count*len(timeline.Transitions)/6
}

func (plan *Plan) countDescriptorsPerLight() int {
	return plan.countConnectionsPerLight() + spareDescriptorsPerLight
}

// computeSwarmCapacity returns the number of light nodes that fit in a process with maxOpenFiles.
func (plan *Plan) computeSwarmCapacity(maxOpenFiles int) int {
	usableCount := maxOpenFiles - 1 // The Go runtime sets the soft limit one below the hard limit.
	return max(minSwarmCapacity, (usableCount-reservedDescriptorCount)/plan.countDescriptorsPerLight())
}

// CheckOpenFileLimit returns an error if a process of host needs more than maxOpenFiles descriptors.
// A relay needs them for its clients while a third of the relays are down, up to its own client limit.
func (plan *Plan) CheckOpenFileLimit(host Host, maxOpenFiles int) error {
	checkProcess := func(name string, connectionCount int) error {
		requiredCount := connectionCount + reservedDescriptorCount
		if requiredCount <= maxOpenFiles {
			return nil
		}
		return fmt.Errorf("%s on host %s needs %d open files for %d connections, but the limit is %d; "+
			"raise the hard limit (ulimit -Hn) or use fewer nodes",
			name, host.Name, requiredCount, connectionCount, maxOpenFiles)
	}
	network := plan.Timeline.Network
	clientCount := plan.countConnectionsPerRelay()
	for _, server := range host.Servers {
		connectionCount := (network.StorageCount + network.RelayCount) * (1 + len(plan.Timeline.Transitions))
		if server.Role == scenario.RoleRelay {
			connectionCount += clientCount
		}
		if err := checkProcess(server.String(), connectionCount); err != nil {
			return err
		}
	}
	for _, swarm := range host.Swarms {
		connectionCount := swarm.LightCount * plan.countDescriptorsPerLight()
		if err := checkProcess(fmt.Sprint("swarm-", swarm.Index), connectionCount); err != nil {
			return err
		}
	}
	return nil
}
