package runner

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/devnet/conditions"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// NodesFileName is the file, in the data directory, that lists the processes of a ready devnet.
const NodesFileName = "nodes.json"

// NodeEntry is one element of the nodes file.
type NodeEntry struct {
	history.Node
	// PID is that of the node's latest process. It is absent if the node never ran.
	PID           int      `json:"pid,omitzero"`
	HTTP          string   `json:"http"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// createNodes prepares the host's processes without starting them.
func (r *runner) createNodes() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	r.maxClientCount = r.chooseMaxClientCount(runtime.GOMAXPROCS(0))
	for _, server := range r.host.Servers {
		n := r.newNode(string(server.Role), server.Index, server.HTTPPort)
		n.Command = append([]string{executable}, r.listServerArguments(server, n)...)
		n.state, n.pendingEvents = r.timeline.GetInitialState(server.Node), r.listEvents(server.Node)
		for len(n.pendingEvents) > 0 && n.pendingEvents[0].At < r.launchOffset {
			n.state, n.pendingEvents = n.state.Apply(n.pendingEvents[0]), n.pendingEvents[1:]
		}
		r.servers = append(r.servers, n)
	}
	for _, swarm := range r.host.Swarms {
		n := r.newNode(history.RoleSwarm, swarm.Index, swarm.HTTPPort)
		n.Command = []string{
			executable, "swarm", "--plan", r.Plan.Directory, "--index", strconv.Itoa(swarm.Index),
			"--data-dir", n.DataDirectory, "--history-dir", r.HistoryDirectory,
		}
		n.state.Running, n.swarm = true, &swarm
		r.swarms = append(r.swarms, n)
	}
	for _, gateway := range r.host.Gateways {
		r.gateways = append(r.gateways, r.newGatewayNode(executable, gateway))
	}
	return os.MkdirAll(filepath.Join(r.DataDirectory, "logs"), 0o700)
}

func (r *runner) newNode(role string, index, httpPort int) *node {
	name := history.Node{Role: role, Index: index}
	environment := []string{"GOMAXPROCS=" + strconv.Itoa(computeProcessorCount(r.host, role, runtime.GOMAXPROCS(0)))}
	if role == history.RoleSwarm { // Each collection scans the stacks of all connections; see journal/light-node-cost.md.
		environment = append(environment, "GOGC=200")
		if r.timeline.ReservesSwarmMemory() { // The runtime would return the reserve to the kernel.
			environment = append(environment, "GODEBUG=madvdontneed=0")
		}
	}
	return &node{
		NodeEntry: NodeEntry{
			Node: name, HTTP: plan.JoinAddress(plan.LoopbackAddress, httpPort), DataDirectory: filepath.Join(r.DataDirectory, "data", name.String()),
		},
		runner:         r,
		processorCount: r.getProcessorCount(role, runtime.GOMAXPROCS(0)),
		logPath:        filepath.Join(r.DataDirectory, "logs", name.String()+".log"),
		environment:    append(environment, r.Plan.Environment[role]...),
	}
}

// computeProcessorCount returns the GOMAXPROCS of a role. The producer, the
// other servers and the swarms are busy at different times, so the processes
// of each kind divide twice the host's cores among themselves.
func computeProcessorCount(host plan.Host, role string, coreCount int) int {
	switch role {
	case history.RoleProducer:
		return coreCount
	case history.RoleSwarm:
		// With one thread each, the swarms that must share a core would finish a block last while other cores idle.
		return min(coreCount, max(2, 2*coreCount/len(host.Swarms)))
	case history.RoleGateway:
		return min(coreCount, max(2, 2*coreCount/len(host.Gateways)))
	}
	return min(coreCount, max(1, 2*coreCount/len(host.Servers)))
}

// listServerArguments selects the command that operators run, unless the scenario changes the server.
func (r *runner) listServerArguments(server plan.Server, n *node) []string {
	arguments := []string{string(server.Role)}
	if r.timeline.IsMalicious(server.Node) || conditions.AffectsServer(r.timeline, server.Node) {
		arguments = []string{"devnet", "server", "--plan", r.Plan.Directory, "--history-dir", r.HistoryDirectory}
	}
	arguments = append(arguments,
		"--network", r.Plan.GetNetworkPath(), "--key", r.Plan.GetKeyPath(server.Node), "--data-dir", n.DataDirectory,
		"--http", n.HTTP, "--listen", r.host.GetListenAddress(server.MeshPort), "--log-level", r.Plan.LogLevel)
	if server.Role == scenario.RoleRelay {
		arguments = append(arguments, "--light-listen", r.host.GetListenAddress(server.LightPort))
		if r.maxClientCount > 0 {
			arguments = append(arguments, "--max-clients", strconv.Itoa(r.maxClientCount))
		}
	}
	if tokenPath, tenantsPath := r.Plan.GetTokenPaths(); tenantsPath != "" && arguments[0] == string(scenario.RoleProducer) {
		arguments = append(arguments, "--token-file", tokenPath, "--tenants-file", tenantsPath)
	}
	if r.Plan.Profiling {
		arguments = append(arguments, "--pprof")
	}
	return arguments
}

func (r *runner) listNodes() []*node { return slices.Concat(r.servers, r.swarms, r.gateways) }

func (r *runner) writeNodesFile() error {
	r.isNodesFileStale.Store(false)
	entries := []NodeEntry{}
	for _, n := range r.listNodes() {
		entry := n.NodeEntry
		entry.PID = int(n.latestPID.Load())
		entries = append(entries, entry)
	}
	content, err := json.MarshalIndent(entries, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(r.DataDirectory, NodesFileName), append(content, '\n'), 0o644)
}
