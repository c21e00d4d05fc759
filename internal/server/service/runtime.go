// Package service provides what every node process needs besides its role: a
// locked data directory, the mesh, logs, metrics and health routes.
package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/base/traffic"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// Config holds the parameters of a server. Open fills in the defaults.
type Config struct {
	Network *roster.Network
	Key     *roster.PrivateKey
	// DataDirectory is created if absent.
	DataDirectory string
	// ListenAddress accepts server links. It defaults to the roster address.
	ListenAddress string
	// HTTPAddress is passed to NewHTTPServer. In a Runtime it is the bound address.
	HTTPAddress string
	// Profiling serves /debug/pprof/; see HTTPServer.EnableProfiling.
	Profiling bool
	// Logger defaults to discarding.
	Logger *slog.Logger
	// Dial opens server links. nil selects TCP.
	Dial transport.DialFunc
	// WrapListener, if set, decorates the listener of server links.
	WrapListener func(net.Listener) net.Listener
	// Reloader collects what the role reloads on SIGHUP. The caller delivers the signal.
	Reloader *Reloader
	// Now is the wall clock for retention. It defaults to time.Now.
	Now func() time.Time
	// Version is the program's version, which status requests return.
	Version string
}

// ManagedMesh is a mesh whose lifetime a Runtime controls.
type ManagedMesh interface {
	transport.Mesh
	Start()
	Close()
	GetStatistics() transport.Statistics
}

// Runtime is an opened server. A role registers its handlers, routes and
// metrics, then calls Run.
type Runtime struct {
	Config
	Self roster.NodeID
	// Mesh may be replaced by a wrapper before the role uses it.
	Mesh    transport.Mesh
	Mux     *http.ServeMux
	Metrics *prometheus.Registry
	// LightTraffic counts a relay's links to light nodes, for the trace.
	LightTraffic traffic.Counter

	lock        *DirectoryLock
	httpServer  *HTTPServer
	managedMesh ManagedMesh
	stages      *prometheus.HistogramVec
	trace       trace

	requiredFiles []*os.File // see RequirePath
}

// Open checks that config.Key belongs to a member with the given role, locks
// the data directory and binds the ports. It sets the process's garbage
// collection target unless GOGC is set. The caller must call Close.
func Open(config Config, role roster.Role) (*Runtime, error) {
	configureCollector(role)
	r, err := OpenWithMesh(config, role, nil)
	if err == nil {
		r.httpServer.WatchDisk(r.DataDirectory)
	}
	return r, err
}

// OpenWithMesh is Open with a mesh that the caller built, and without disk metrics. A nil mesh selects TCP.
func OpenWithMesh(config Config, role roster.Role, mesh ManagedMesh) (*Runtime, error) {
	if config.Key.Role != role {
		return nil, fmt.Errorf("the key has role %v, expected role %v", config.Key.Role, role)
	}
	self, err := config.Network.IdentifyKey(config.Key)
	if err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).With("node", self.String())
	config.Reloader = cmp.Or(config.Reloader, new(Reloader))
	if config.Now == nil {
		config.Now = time.Now
	}
	r := &Runtime{Config: config, Self: self, managedMesh: mesh}
	if err := r.acquireResources(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Runtime) acquireResources() (err error) {
	if r.lock, err = LockDirectory(r.DataDirectory); err != nil {
		return err
	}
	if err := r.RequirePath(r.lock.file.Path()); err != nil {
		return err
	}
	if err := r.lock.Claim(r.Network, r.Self.String()); err != nil {
		return err
	}
	if r.httpServer, err = NewHTTPServer(r.HTTPAddress); err != nil {
		return err
	}
	if r.Profiling {
		r.httpServer.EnableProfiling()
	}
	r.HTTPAddress, r.Mux, r.Metrics = r.httpServer.Address(), r.httpServer.Mux, r.httpServer.Metrics
	r.httpServer.SetLogger(r.Logger)
	r.stages = registerStageHistogram(r.Metrics)
	r.Mux.Handle("GET "+TraceRoute, &r.trace)
	if r.managedMesh == nil {
		if r.managedMesh, err = r.openTCPMesh(); err != nil {
			return err
		}
	}
	r.Mesh = r.managedMesh
	r.httpServer.checkRoster = func() error { return r.managedMesh.GetStatistics().RosterError }
	registerMeshMetrics(r.Metrics, r.managedMesh)
	registerQuorumMargins(r.Metrics, r.Network, r.managedMesh)
	return nil
}

func (r *Runtime) openTCPMesh() (ManagedMesh, error) {
	member, _ := r.Network.GetMember(r.Self)
	r.ListenAddress = cmp.Or(r.ListenAddress, member.Address)
	// Links send their own keepalives.
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", r.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("cannot accept server links on %s: %w", r.ListenAddress, err)
	}
	if r.WrapListener != nil {
		listener = r.WrapListener(listener)
	}
	node, err := transport.NewNode(transport.Config{
		Network: r.Network, Key: r.Key, Listener: listener, Dial: r.Dial, Logger: r.Logger, CountDrop: r.CountDrop,
	})
	if err != nil {
		_ = listener.Close()
		return nil, err
	}
	return node, nil
}

// SetReady sets whether /readyz answers 200. A new Runtime is not ready.
func (r *Runtime) SetReady(ready bool) { r.httpServer.SetReady(ready) }

// IsReady reports whether /readyz answers 200.
func (r *Runtime) IsReady() bool { return r.httpServer.checkReadiness() == nil }

// SetUnreadyCause sets the error that /readyz reports while the server is not ready. nil clears it.
func (r *Runtime) SetUnreadyCause(cause error) { r.httpServer.unreadyCause.Store(&cause) }

// GetUnreadyCause returns the latest argument of SetUnreadyCause.
func (r *Runtime) GetUnreadyCause() error { return r.httpServer.getUnreadyCause() }

// CountDrop increments dasnet_dropped_total. reason must be a constant.
func (r *Runtime) CountDrop(reason string) { r.httpServer.CountDrop(reason) }

// InitializeDropCount exports dasnet_dropped_total for reason from 0, so that an alert sees its first increase.
func (r *Runtime) InitializeDropCount(reason string) { r.httpServer.drops.WithLabelValues(reason) }

// ObserveStage adds duration to dasnet_stage_seconds. stage must be a constant.
func (r *Runtime) ObserveStage(stage string, duration time.Duration) {
	r.stages.WithLabelValues(stage).Observe(duration.Seconds())
}

// Run starts the mesh, the HTTP server and tasks. When ctx ends or a task
// fails, it stops them all, waits for tasks and mesh handlers, and returns the
// failure or nil. A task that returns nil stops nothing. Call Run at most once.
func (r *Runtime) Run(ctx context.Context, tasks ...func(context.Context) error) error {
	defer r.managedMesh.Close()
	r.managedMesh.Start()
	r.Logger.Info("server started", "network", r.Network.Name, "listen", r.ListenAddress, "http", r.HTTPAddress)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.httpServer.Run(groupContext) })
	group.Go(func() error { return r.sampleTraffic(groupContext) })
	group.Go(func() error { return r.watchRequiredPaths(groupContext) })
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
func (r *Runtime) Close() {
	if r.managedMesh != nil {
		r.managedMesh.Close()
	}
	if r.httpServer != nil {
		r.httpServer.Close()
	}
	for _, file := range r.requiredFiles {
		_ = file.Close()
	}
	if r.lock != nil {
		_ = r.lock.Close()
	}
}
