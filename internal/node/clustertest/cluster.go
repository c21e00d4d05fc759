// Package clustertest runs server processes that follow a chain of epochs, on in-memory connections. It serves
// no sockets, so tests run it in a testing/synctest bubble, where production timeouts take no real time.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/transition"
	"github.com/baltra/dasnet/internal/transport/chainsync"
	"github.com/baltra/dasnet/internal/transport/netem"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// waitTimeout is in the simulated time of the test's bubble.
const waitTimeout = 2 * time.Minute

// Cluster is a network whose processes all start from the root epoch's file.
type Cluster struct {
	*epochtest.Fixture
	// StartProducer returns the role of a producer process and its other tasks. The default is that of CertifyBlock.
	StartProducer func(*service.Host) (transition.StartFunc, []service.Task, error)
	// Configure, if set, edits the Config of each process that starts.
	Configure func(*service.Config)
	// HasLightListenAddress gives each relay that starts the address of its light URL as relay.Options.LightListenAddress.
	HasLightListenAddress bool

	t         *testing.T
	directory string
	processes map[string]*Process // by identity key
	blocks    blockTable

	emulator *netem.Emulator

	mutex     sync.Mutex
	listeners map[string]*listener // by address
}

// Process is a running server.
type Process struct {
	Host       *service.Host
	Supervisor *transition.Supervisor
	stop       func()
}

// RunTest runs test in parallel and in simulated time, on a Cluster in which no process runs yet.
// editParameters may be nil.
func RunTest(t *testing.T, storageCount, relayCount int, editParameters func(*roster.Parameters), test func(*testing.T, *Cluster)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{
			t: t, directory: t.TempDir(), processes: map[string]*Process{}, listeners: map[string]*listener{}, emulator: netem.NewEmulator(),
		}
		network, keys := rostertest.NewNetwork(t, storageCount, relayCount)
		if parameters := network.GetParameters(); editParameters != nil {
			editParameters(&parameters)
			var err error
			network, err = roster.NewNetwork(parameters, network.ListMembers())
			c.RequireNoError(err)
		}
		c.Fixture, c.StartProducer = epochtest.NewWithRoot(t, network, keys), c.blocks.startProducer
		t.Cleanup(func() {
			for _, process := range c.processes {
				process.stop()
			}
			time.Sleep(time.Minute) // Simulated time for the shutdown of HTTP connections.
		})
		test(t, c)
	})
}

// RequireNoError ends the test if err is not nil.
func (c *Cluster) RequireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// WaitUntil polls condition, and ends the test after two minutes of simulated time.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("condition not met within %v: %s", waitTimeout, description)
		}
	}
}

// listener frees its address when it is closed.
type listener struct {
	*transporttest.Listener
	free func()
}

func (l *listener) Close() error {
	l.free()
	return l.Listener.Close()
}

func (c *Cluster) listen(address string) (net.Listener, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.listeners[address] != nil {
		return nil, syscall.EADDRINUSE
	}
	c.listeners[address] = &listener{transporttest.NewListener(), sync.OnceFunc(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.listeners, address)
	})}
	return c.listeners[address], nil
}

// Dial connects to a port for servers or for light nodes.
func (c *Cluster) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target := c.listeners[address]; target != nil {
		return target.Dial(ctx, network, address)
	}
	return nil, syscall.ECONNREFUSED
}

// SetDelay sets the one-way delay of all links between servers.
func (c *Cluster) SetDelay(delay time.Duration) {
	c.emulator.SetRules(netem.Rules{Default: netem.Link{Send: netem.Direction{Delay: delay}, Receive: netem.Direction{Delay: delay}}})
}

// GetDirectory returns the data directory of member.
func (c *Cluster) GetDirectory(member roster.Member) string {
	return filepath.Join(c.directory, fmt.Sprintf("%s-%x", member.Role, member.IdentityKey[:4]))
}

// GetProcess returns nil if member does not run.
func (c *Cluster) GetProcess(member roster.Member) *Process {
	return c.processes[string(member.IdentityKey)]
}

// Start starts those of members that do not run, on their data directories.
func (c *Cluster) Start(members ...roster.Member) {
	c.t.Helper()
	for _, member := range members {
		if c.GetProcess(member) == nil {
			c.processes[string(member.IdentityKey)] = c.startProcess(member)
		}
	}
}

func (c *Cluster) startProcess(member roster.Member) *Process {
	c.t.Helper()
	config := service.Config{
		Network: c.Chain.Root(), Key: c.GetKey(member), DataDirectory: c.GetDirectory(member), Dial: c.emulator.WrapDial(c.Dial), Listen: c.listen,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	if _, isListed := c.Chain.Root().FindNode(member.IdentityKey); !isListed {
		config.ListenAddress = member.Address
	}
	if c.Configure != nil {
		c.Configure(&config)
	}
	host, err := service.NewHost(config, member.Role)
	c.RequireNoError(err)
	startRole, tasks, err := c.createRole(host, member)
	c.RequireNoError(err)
	supervisor, err := transition.NewSupervisor(host, startRole)
	c.RequireNoError(err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, task := range append(tasks, supervisor.Run) {
		running.Go(func() {
			if err := task(ctx); err != nil && !errors.Is(err, ctx.Err()) {
				c.t.Errorf("task of the %s at %s failed: %v", member.Role, member.Address, err)
			}
		})
	}
	return &Process{Host: host, Supervisor: supervisor, stop: func() {
		cancel()
		running.Wait()
		host.Close()
	}}
}

func (c *Cluster) createRole(host *service.Host, member roster.Member) (transition.StartFunc, []service.Task, error) {
	switch host.Role {
	case roster.RoleStorage:
		return func(runtime *service.Runtime) ([]service.Task, error) {
			return storage.NewTasks(runtime, storage.Options{})
		}, nil, nil
	case roster.RoleRelay:
		var options relay.Options
		if c.HasLightListenAddress {
			options.LightListenAddress = strings.TrimPrefix(member.LightURL, "ws://")
		}
		port, err := relay.NewPort(host, options)
		if err != nil {
			return nil, nil, err
		}
		return port.StartRelay, []service.Task{port.Run}, nil
	default:
		return c.StartProducer(host)
	}
}

// Stop stops those of members that run.
func (c *Cluster) Stop(members ...roster.Member) {
	for _, member := range members {
		if process := c.GetProcess(member); process != nil {
			process.stop()
			delete(c.processes, string(member.IdentityKey))
		}
	}
}

// Erase stops members and deletes their data directories.
func (c *Cluster) Erase(members ...roster.Member) {
	c.t.Helper()
	c.Stop(members...)
	for _, member := range members {
		c.RequireNoError(os.RemoveAll(c.GetDirectory(member)))
	}
}

// Get serves a GET request on the running process of member.
func (c *Cluster) Get(member roster.Member, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	c.GetProcess(member).Host.HTTPServer().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

// WaitUntilReady waits until each running storage node and relay of network is ready in that epoch.
func (c *Cluster) WaitUntilReady(network *roster.Network) {
	c.t.Helper()
	for _, member := range slices.Concat(network.Storage, network.Relays) {
		c.WaitUntil(fmt.Sprintf("the %s at %s is ready in epoch %d", member.Role, member.Address, network.Epoch), func() bool {
			return c.GetProcess(member) == nil || c.Get(member, fmt.Sprintf("/epochs/%d/readyz", network.Epoch)).Code == http.StatusOK
		})
	}
}

// Publish is chainsync.Publish on c.Chain, which it does not extend.
func (c *Cluster) Publish(proposal *epoch.Proposal, timeout time.Duration) (*epoch.Link, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	return chainsync.Publish(ctx, c.Dial, c.Chain, proposal)
}

// Change starts the new members of edit, publishes it, extends c.Chain and returns the new epoch.
func (c *Cluster) Change(edit epochtest.Edit) *roster.Network {
	c.t.Helper()
	change := c.NewChange(c.t, edit)
	for _, member := range change.Network.ListMembers() {
		if _, isKnown := c.Chain.FindMember(member.IdentityKey); !isKnown {
			c.Start(member)
		}
	}
	proposal, err := c.Chain.Propose(change)
	c.RequireNoError(err)
	link, err := c.Publish(c.Approve(c.t, proposal), waitTimeout)
	c.RequireNoError(err)
	c.Chain, err = c.Chain.Extend(link)
	c.RequireNoError(err)
	return c.Chain.Latest()
}
