// Package service provides what every node process needs besides its role: a
// locked data directory, the mesh, logs, metrics and health routes.
//
// A Host is the process. A Runtime is its part in one epoch, and is all that the packages of a role see.
package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/traffic"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/chainstore"
	"github.com/baltra/dasnet/internal/transport"
)

// Config holds the parameters of a server. OpenHost fills in the defaults.
type Config struct {
	// Network is that of the network file. In a Runtime it is that of its epoch, and so are Key and DataDirectory.
	Network *roster.Network
	Key     *roster.PrivateKey
	// OtherKeys replace Key in the epochs that do not list it.
	OtherKeys []*roster.PrivateKey
	// DataDirectory is created if absent.
	DataDirectory string
	// ListenAddress accepts server links. It defaults to the server's addresses in the rosters.
	ListenAddress string
	// HTTPAddress is passed to NewHTTPServer. In a Host or Runtime it is the bound address.
	HTTPAddress string
	// Profiling serves /debug/pprof/; see HTTPServer.EnableProfiling.
	Profiling bool
	// Logger defaults to discarding.
	Logger *slog.Logger
	// Dial opens server links. nil selects TCP.
	Dial transport.DialFunc
	// Listen binds an address for servers or for light nodes. nil selects TCP.
	Listen func(address string) (net.Listener, error)
	// WrapListener, if set, decorates the listener of server links.
	WrapListener func(net.Listener) net.Listener
	// Reloader collects what the role reloads on SIGHUP. The caller delivers the signal.
	Reloader *Reloader
	// Now is the wall clock for retention. It defaults to time.Now.
	Now func() time.Time
	// Version is the program's version, which status requests return.
	Version string
}

// Task runs until its context ends. An error stops the process.
type Task = func(context.Context) error

// Host holds what the Runtimes of one process share.
type Host struct {
	Config
	Role  roster.Role
	Chain *chainstore.Store
	Port  *transport.Port
	// Mux and Metrics outlive every epoch. The routes and metrics of the active Runtime are served beside them.
	Mux     *http.ServeMux
	Metrics *prometheus.Registry
	// LightTraffic counts a relay's links to light nodes, for the trace.
	LightTraffic traffic.Counter
	Repairs      Repairs

	lock       *DirectoryLock
	lockFile   requiredPaths
	httpServer *HTTPServer
	stages     *prometheus.HistogramVec
	trace      trace

	budgets       budget.Process
	memoryLimiter *memoryLimiter // nil unless OpenHost has started it

	addresses        AddressSet
	pendingListeners []net.Listener // bound, but not yet passed to Port

	active       atomic.Pointer[Runtime]
	runtimes     sync.Map // from an epoch's number to its open *Runtime
	sharedValues sync.Map // from an argument of Runtime.Share to that *Runtime
}

// OpenHost checks the roles of the keys, locks the data directory, loads the chain and binds the HTTP port.
// It sets the process's timer slack, and its garbage collection target and memory limit unless GOGC and GOMEMLIMIT do. The caller must call Close.
func OpenHost(config Config, role roster.Role) (*Host, error) {
	h, err := NewHost(config, role)
	if err == nil {
		h.memoryLimiter = startMemoryLimiter(role, &h.budgets)
		setTimerSlack()
		h.httpServer.WatchDisk(h.DataDirectory)
	}
	return h, err
}

// NewHost is OpenHost without those settings and the disk metrics, for a process with several hosts.
func NewHost(config Config, role roster.Role) (*Host, error) {
	for _, key := range config.listKeys() {
		if key.Role != role {
			return nil, fmt.Errorf("the key has role %v, expected role %v", key.Role, role)
		}
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Reloader = cmp.Or(config.Reloader, new(Reloader))
	if config.Now == nil {
		config.Now = time.Now
	}
	h := &Host{Config: config, Role: role}
	if err := h.acquireResources(); err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

func (c *Config) listKeys() []*roster.PrivateKey {
	return append([]*roster.PrivateKey{c.Key}, c.OtherKeys...)
}

func (h *Host) acquireResources() (err error) {
	if h.lock, err = LockDirectory(h.DataDirectory); err != nil {
		return err
	}
	if err := h.lockFile.addPath(h.lock.file.Path()); err != nil {
		return err
	}
	if h.Chain, err = chainstore.Open(h.DataDirectory, h.Network, h.Logger); err != nil {
		return err
	}
	if h.httpServer, err = NewHTTPServer(h.HTTPAddress); err != nil {
		return err
	}
	if h.Profiling {
		h.httpServer.EnableProfiling()
	}
	h.HTTPAddress, h.Mux, h.Metrics = h.httpServer.Address(), h.httpServer.Mux, h.httpServer.Metrics
	h.httpServer.SetLogger(h.Logger)
	h.stages = registerStageHistogram(h.Metrics)
	registerBudgetMetrics(h.Metrics, &h.budgets)
	h.Mux.Handle("GET "+TraceRoute, &h.trace)
	chain, _ := h.Chain.Get()
	h.Port = transport.NewPort(chain.Latest(), h.Logger, h.CountDrop)
	return nil
}

// FindKey returns the first of the host's keys whose identity network lists, or nil.
func (h *Host) FindKey(network *roster.Network) *roster.PrivateKey {
	for _, key := range h.listKeys() {
		if _, found := network.FindNode(key.IdentityKey()); found {
			return key
		}
	}
	return nil
}

// HTTPServer returns the server behind Mux.
func (h *Host) HTTPServer() *HTTPServer { return h.httpServer }

// CountDrop increments dasnet_dropped_total. reason must be a constant.
func (h *Host) CountDrop(reason string) { h.httpServer.CountDrop(reason) }

// InitializeDropCount exports dasnet_dropped_total for reason from 0, so that an alert sees its first increase.
func (h *Host) InitializeDropCount(reason string) { h.httpServer.drops.WithLabelValues(reason) }

// ObserveStage adds duration to dasnet_stage_seconds. stage must be a constant.
func (h *Host) ObserveStage(stage string, duration time.Duration) {
	h.stages.WithLabelValues(stage).Observe(duration.Seconds())
}

// Run runs the HTTP server and tasks. When ctx ends or a task fails, it stops them all, waits for them,
// and returns the failure or nil. A task that returns nil stops nothing. Call Run at most once.
func (h *Host) Run(ctx context.Context, tasks ...Task) error {
	watchLock := func(ctx context.Context) error { return h.lockFile.watchPaths(ctx, h.DataDirectory) }
	return runTasks(ctx, append([]Task{h.httpServer.Run, h.sampleTraffic, watchLock}, tasks...))
}

func runTasks(ctx context.Context, tasks []Task) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, task := range tasks {
		group.Go(func() error {
			if err := task(groupContext); err != nil && !errors.Is(err, groupContext.Err()) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// Close releases the ports and the data directory. It is idempotent.
func (h *Host) Close() {
	if h.memoryLimiter != nil {
		h.memoryLimiter.isStopped.Store(true)
	}
	if h.Port != nil {
		h.Port.Close()
	}
	for _, listener := range h.pendingListeners {
		_ = listener.Close()
	}
	if h.httpServer != nil {
		h.httpServer.Close()
	}
	h.lockFile.close()
	if h.lock != nil {
		_ = h.lock.Close()
	}
}
