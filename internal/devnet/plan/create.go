package plan

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/process"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// PortSource returns an unused port at address.
type PortSource func(address string) (int, error)

// Create assigns the nodes of timeline to hosts and writes the plan to
// directory. It keeps the keys that directory already holds.
func Create(directory string, timeline *scenario.Timeline, settings Settings, hosts []HostSpec, nextPort PortSource) (*Plan, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Directory: directory, Version: formatVersion, Timeline: timeline, Settings: settings, LightSeed: rand.Text()}
	if err := plan.assignNodes(hosts); err != nil {
		return nil, err
	}
	for index, host := range plan.Hosts {
		if err := plan.CheckOpenFileLimit(host, host.MaxOpenFiles); err != nil {
			return nil, err
		}
		if err := plan.Hosts[index].assignPorts(nextPort); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(plan.GetKeyDirectory(), 0o700); err != nil {
		return nil, err
	}
	if err := plan.writeNetwork(); err != nil {
		return nil, err
	}
	if err := plan.writeTokenFiles(); err != nil {
		return nil, err
	}
	content, err := json.Marshal(plan)
	if err != nil {
		return nil, fmt.Errorf("encode plan: %w", err)
	}
	return plan, atomicfile.Write(filepath.Join(directory, fileName), content, 0o600)
}

// assignNodes spreads each role evenly over the hosts that allow it.
func (plan *Plan) assignNodes(specs []HostSpec) error {
	localLimit := process.GetOpenFileLimit()
	plan.Hosts = make([]Host, len(specs))
	candidates := map[scenario.Role][]*Host{}
	for index, spec := range specs {
		maxOpenFiles := cmp.Or(spec.MaxOpenFiles, localLimit)
		plan.Hosts[index] = Host{Name: spec.Name, Address: spec.Address, MaxOpenFiles: maxOpenFiles}
		for _, role := range hostRoles {
			if len(spec.Roles) == 0 && role != RoleFollower || slices.Contains(spec.Roles, role) {
				candidates[role] = append(candidates[role], &plan.Hosts[index])
			}
		}
	}
	for _, role := range scenario.Roles {
		hosts, nodeCount := candidates[role], plan.Timeline.CountNodes(role)
		if len(hosts) == 0 && nodeCount > 0 {
			return fmt.Errorf("no host has role %q", role)
		}
		if role == scenario.RoleLight {
			plan.assignSwarms(hosts, nodeCount)
			continue
		}
		if role == scenario.RoleProducer { // The submitter reaches only the HTTP ports of its own host.
			hosts = hosts[:1]
		}
		for index := range nodeCount {
			host := hosts[index%len(hosts)]
			host.Servers = append(host.Servers, Server{Node: scenario.Node{Role: role, Index: index}})
		}
	}
	producerHost := candidates[scenario.RoleProducer][0]
	readerHost := append(candidates[RoleReader], producerHost)[0]
	plan.ProducerHost, plan.ReaderHost = producerHost.Name, readerHost.Name
	plan.assignGateways(candidates[scenario.RoleGateway], candidates[RoleFollower], readerHost)
	return nil
}

func (plan *Plan) assignSwarms(hosts []*Host, lightCount int) {
	if lightCount == 0 {
		return
	}
	swarmSize := MaxSwarmSize
	for _, host := range hosts {
		swarmSize = min(swarmSize, plan.computeSwarmCapacity(host.MaxOpenFiles))
	}
	swarmsPerHost := (lightCount-1)/(len(hosts)*swarmSize) + 1
	swarmCount := min(lightCount, swarmsPerHost*len(hosts))
	for index := range swarmCount {
		first, end := index*lightCount/swarmCount, (index+1)*lightCount/swarmCount
		host := hosts[index/swarmsPerHost]
		host.Swarms = append(host.Swarms, Swarm{Index: index, FirstLight: first, LightCount: end - first})
	}
}

func (host *Host) assignPorts(nextPort PortSource) (err error) {
	ports := []*int{&host.StatusPort}
	for index := range host.Servers {
		server := &host.Servers[index]
		ports = append(ports, &server.HTTPPort, &server.MeshPort)
		if server.Role == scenario.RoleRelay {
			ports = append(ports, &server.LightPort)
		}
	}
	for index := range host.Swarms {
		ports = append(ports, &host.Swarms[index].HTTPPort)
	}
	for index := range host.Gateways {
		ports = append(ports, &host.Gateways[index].HTTPPort)
	}
	for _, port := range ports {
		if *port, err = nextPort(host.Address); err != nil {
			return err
		}
	}
	return nil
}

func (plan *Plan) writeNetwork() error {
	for _, host := range plan.Hosts {
		for index, server := range host.Servers {
			key, err := plan.loadOrCreateKey(server.Node)
			if err != nil {
				return err
			}
			host.Servers[index].IdentityKey = key.IdentityKey()
		}
	}
	members, err := plan.LoadMembers(scenario.FirstEpoch)
	if err != nil {
		return err
	}
	administrators, err := plan.loadOrCreateAdministrators()
	if err != nil {
		return err
	}
	parameters := plan.chooseRateLimits()
	parameters.Name = "devnet"
	parameters.Retention = time.Duration(plan.Timeline.Network.Retention)
	network, err := roster.NewNetwork(parameters, members)
	if err == nil {
		network, err = network.WithAdministrators(administrators)
	}
	if err != nil {
		return err
	}
	network.KeepLegacyCommitments(plan.GetNetworkPath())
	content, err := network.Encode()
	if err != nil {
		return err
	}
	return atomicfile.Write(plan.GetNetworkPath(), content, 0o644)
}

func (plan *Plan) loadOrCreateKey(node scenario.Node) (*roster.PrivateKey, error) {
	key, err := roster.LoadKey(plan.GetKeyPath(node))
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if key, err = roster.GenerateKey(ToNodeID(node).Role); err != nil {
		return nil, err
	}
	return key, key.Save(plan.GetKeyPath(node))
}

// ToNodeID returns the roster identity of a server. A light node is anonymous.
func ToNodeID(node scenario.Node) roster.NodeID {
	role, err := roster.ParseRole(string(node.Role))
	if err != nil {
		return roster.NodeID{}
	}
	return roster.NodeID{Role: role, Index: node.Index}
}

// FromNodeID is the inverse of ToNodeID for a server.
func FromNodeID(id roster.NodeID) scenario.Node {
	return scenario.Node{Role: scenario.Role(id.Role.String()), Index: id.Index}
}

// DeriveLightSecret returns the secret of a light node, the ground truth of linkability experiments.
func (plan *Plan) DeriveLightSecret(id history.LightID) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "dasnet devnet light %s %d", plan.LightSeed, id))
}
