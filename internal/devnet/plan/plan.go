// Package plan assigns the nodes of a timeline to hosts and ports. A plan
// directory holds plan.json, the network file and the servers' keys; it is all
// that the hosts of a run share, apart from the start time.
package plan

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const (
	formatVersion = 1
	fileName      = "plan.json"

	liveFlushInterval = 200 * time.Millisecond

	// LoopbackAddress is the address of every HTTP API, and of the only host of a local devnet.
	LoopbackAddress = "127.0.0.1"
)

// Plan describes a run on one or more hosts. It is immutable once written.
type Plan struct {
	// Directory is the absolute path of the plan directory on this host.
	Directory string `json:"-"`

	Version  int                `json:"version"`
	Timeline *scenario.Timeline `json:"timeline"`
	Settings
	// LightSeed determines the light nodes' secrets. Malicious nodes receive only the Timeline.
	LightSeed string `json:"light_seed"`
	Hosts     []Host `json:"hosts"`
	// ProducerHost submits the blocks.
	ProducerHost string `json:"producer_host"`
	// ReaderHost runs the readers and the rebuilds, and provides the reference clock.
	ReaderHost string `json:"reader_host"`
}

// Settings are the parameters of a run that are not part of its scenario.
type Settings struct {
	// UntilSignal makes the run last until SIGINT or SIGTERM.
	UntilSignal bool `json:"until_signal,omitempty"`
	// SteadyLoad submits an honest block every interval in place of Timeline.Blocks.
	SteadyLoad bool `json:"steady_load,omitempty"`
	// Resumed means that the servers hold blocks of an earlier run.
	Resumed   bool   `json:"resumed,omitempty"`
	LogLevel  string `json:"log_level,omitempty"`
	Profiling bool   `json:"profiling,omitempty"`
	// ShareSignatureChecks makes each swarm use roster.Network.WithSharedSignatureChecks.
	ShareSignatureChecks bool `json:"share_signature_checks,omitempty"`
	// Environment holds "NAME=value" entries for the processes of each role in nodes.json.
	Environment map[string][]string `json:"environment,omitempty"`
}

// Host is one machine's share of a plan.
type Host struct {
	Name string `json:"name"`
	// Address is the DNS name or IP address that other hosts dial.
	Address string `json:"address"`
	// MaxOpenFiles is the limit per process for which the swarms were sized.
	MaxOpenFiles int `json:"max_open_files,omitempty"`
	// StatusPort serves the host runner's read-only routes.
	StatusPort int       `json:"status_port"`
	Servers    []Server  `json:"servers,omitempty"`
	Swarms     []Swarm   `json:"swarms,omitempty"`
	Gateways   []Gateway `json:"gateways,omitempty"`
}

// IsLoopback reports whether only this machine can reach the host's address.
func (host Host) IsLoopback() bool {
	return host.Address == "localhost" || net.ParseIP(host.Address).IsLoopback()
}

// GetListenAddress returns the address to bind for a port that other hosts dial.
func (host Host) GetListenAddress(port int) string {
	if host.IsLoopback() {
		return JoinAddress(host.Address, port)
	}
	return JoinAddress("0.0.0.0", port)
}

// Server is a producer, storage node or relay and its ports.
type Server struct {
	scenario.Node
	IdentityKey []byte `json:"identity_key"`
	MeshPort    int    `json:"mesh_port"`
	HTTPPort    int    `json:"http_port"`
	LightPort   int    `json:"light_port,omitempty"`
}

// Swarm is a process that hosts light nodes [FirstLight, FirstLight+LightCount).
type Swarm struct {
	Index      int `json:"index"`
	FirstLight int `json:"first_light"`
	LightCount int `json:"light_count"`
	HTTPPort   int `json:"http_port"`
}

// Load reads the plan in directory.
func Load(directory string) (*Plan, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(filepath.Join(directory, fileName))
	if err != nil {
		return nil, fmt.Errorf("read plan: %w", err)
	}
	loaded := &Plan{Directory: directory}
	if err := json.Unmarshal(content, loaded); err != nil {
		return nil, fmt.Errorf("plan %s: %w", directory, err)
	}
	if loaded.Version != formatVersion || loaded.Timeline == nil {
		return nil, fmt.Errorf("plan %s: found version %d, expected version %d with a timeline", directory, loaded.Version, formatVersion)
	}
	return loaded, nil
}

// GetNetworkPath returns the path of the network file.
func (plan *Plan) GetNetworkPath() string { return filepath.Join(plan.Directory, "network.toml") }

// GetKeyDirectory returns the directory of the servers' private keys.
func (plan *Plan) GetKeyDirectory() string { return filepath.Join(plan.Directory, "keys") }

// GetKeyPath returns the path of a server's private key.
func (plan *Plan) GetKeyPath(node scenario.Node) string {
	return filepath.Join(plan.GetKeyDirectory(), node.String()+".key")
}

// HasScenario reports whether the timeline comes from a scenario file.
func (plan *Plan) HasScenario() bool { return plan.Timeline.Name != "" }

// IsDistributed reports whether the plan has several hosts.
func (plan *Plan) IsDistributed() bool { return len(plan.Hosts) > 1 }

// OpenHistory creates the history file of a process. One host flushes
// often for its live output; many hosts flush rarely, which keeps their files small.
func (plan *Plan) OpenHistory(directory, hostName, processName string) (*history.Writer, error) {
	options := history.Options{Host: hostName, Process: processName}
	if !plan.IsDistributed() {
		options.FlushInterval = liveFlushInterval
	}
	return history.NewWriter(directory, options)
}

// FindHost returns the host called name.
func (plan *Plan) FindHost(name string) (Host, error) {
	index := slices.IndexFunc(plan.Hosts, func(host Host) bool { return host.Name == name })
	if index < 0 {
		return Host{}, fmt.Errorf("plan %s has no host %q", plan.Directory, name)
	}
	return plan.Hosts[index], nil
}

// FindSwarm returns the swarm with swarmIndex and its host.
func (plan *Plan) FindSwarm(swarmIndex int) (Host, Swarm, error) {
	for _, host := range plan.Hosts {
		for _, swarm := range host.Swarms {
			if swarm.Index == swarmIndex {
				return host, swarm, nil
			}
		}
	}
	return Host{}, Swarm{}, fmt.Errorf("plan %s has no swarm %d", plan.Directory, swarmIndex)
}

// JoinAddress returns host:port.
func JoinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
