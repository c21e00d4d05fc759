package service

import (
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/pacing"
)

// ManagedMesh is a mesh whose lifetime a Runtime controls.
type ManagedMesh interface {
	transport.Mesh
	Start()
	Close()
	GetStatistics() transport.Statistics
}

// Runtime is a server in one epoch. A role registers its handlers, routes and metrics, and returns its tasks.
type Runtime struct {
	Config
	*Host
	Epoch Epoch
	Self  roster.NodeID
	// Mesh may be replaced by a wrapper before the role uses it.
	Mesh    transport.Mesh
	Mux     *http.ServeMux
	Metrics *prometheus.Registry
	// Budgets is this epoch's part of the process's memory budgets.
	Budgets *budget.Accounts

	managedMesh   ManagedMesh
	health        *health
	requiredPaths requiredPaths
	ownsHost      bool
}

// Open returns a Runtime that has a Host of its own, for a process that stays in one epoch: the latest one
// that lists config.Key. The caller must call Close. Package transition runs a process that follows the chain.
func Open(config Config, role roster.Role) (*Runtime, error) {
	h, err := OpenHost(config, role)
	if err != nil {
		return nil, err
	}
	return h.openOnlyRuntime(nil)
}

// OpenWithMesh is Open with a mesh that the caller built, and without disk metrics.
func OpenWithMesh(config Config, role roster.Role, mesh ManagedMesh) (*Runtime, error) {
	h, err := NewHost(config, role)
	if err != nil {
		return nil, err
	}
	return h.openOnlyRuntime(mesh)
}

func (h *Host) openOnlyRuntime(mesh ManagedMesh) (*Runtime, error) {
	chain, _ := h.Chain.Get()
	network := chain.Latest()
	for _, candidate := range chain.Networks() {
		if h.FindKey(candidate) != nil {
			network = candidate
		}
	}
	r := &Runtime{Host: h, Mux: h.Mux, Metrics: h.Metrics, managedMesh: mesh, health: h.httpServer.health.Load(), ownsHost: true}
	err := r.initialize(network)
	if err == nil && mesh == nil {
		err = h.BindAddresses(network)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	h.SetActive(r)
	return r, nil
}

// OpenRuntime returns the Runtime of an epoch for which FindKey has a result. The caller must call Close.
func (h *Host) OpenRuntime(network *roster.Network) (*Runtime, error) {
	r := &Runtime{Host: h, Mux: http.NewServeMux(), Metrics: prometheus.NewRegistry(), health: new(health)}
	if err := r.initialize(network); err != nil {
		r.Close()
		return nil, err
	}
	registerStatusRoutes(r.Mux, r.Metrics, func() *health { return r.health })
	h.runtimes.Store(network.Epoch, r)
	return r, nil
}

func (r *Runtime) initialize(network *roster.Network) (err error) {
	r.Config = r.Host.Config
	r.Network, r.DataDirectory, r.Epoch = network, r.GetEpochDirectory(network), Epoch{number: network.Epoch, chain: r.Chain}
	r.Budgets = r.budgets.OpenAccounts(network.Epoch, budget.Derive(network, r.Role))
	if key := r.FindKey(network); key != nil {
		r.Key = key
	}
	if r.Self, err = network.IdentifyKey(r.Key); err != nil {
		return err
	}
	if r.Logger = r.Logger.With("node", r.Self.String()); !r.Epoch.isRoot() {
		r.Logger = r.Logger.With("epoch", network.Epoch)
	}
	if err := claimDirectory(r.DataDirectory, network, r.Self.String()); err != nil {
		return err
	}
	if r.managedMesh == nil {
		node, err := transport.NewNode(transport.Config{
			Network: network, Key: r.Key, Port: r.Port, Dial: r.newMemberDial(network), Logger: r.Logger, CountDrop: r.CountDrop,
			SendQueues: r.Budgets.Get(budget.SendQueues),
		})
		if err != nil {
			return err
		}
		r.managedMesh = node
	}
	r.Mesh, r.health.checkCondition = r.managedMesh, r.CheckRoster
	registerMeshMetrics(r.Metrics, r.managedMesh)
	registerQuorumMargins(r.Metrics, network, r.managedMesh)
	return nil
}

// GetPacer returns the pacer that all bulk writes of the process share.
func (r *Runtime) GetPacer() *pacing.Pacer { return r.managedMesh.GetStatistics().Pacer }

// CheckRoster returns transport.Statistics.RosterError.
func (r *Runtime) CheckRoster() error { return r.managedMesh.GetStatistics().RosterError }

// IsReleasedByPeers reports whether over a third of the storage nodes no longer run the epoch. Fewer may be faulty, or have another key by now.
func (r *Runtime) IsReleasedByPeers() bool {
	return r.managedMesh.GetStatistics().EndedStorageCount > r.Network.StorageFaultCount()
}

// SetReady sets whether /readyz answers 200 while this Runtime is active. A new Runtime is not ready.
func (r *Runtime) SetReady(ready bool) { r.health.ready.Store(ready) }

// IsReady reports whether /readyz answers 200 while this Runtime is active.
func (r *Runtime) IsReady() bool { return r.health.checkReadiness() == nil }

// SetUnreadyCause sets the error that /readyz reports while the server is not ready. nil clears it.
func (r *Runtime) SetUnreadyCause(cause error) { r.health.unreadyCause.Store(&cause) }

// GetUnreadyCause returns the latest argument of SetUnreadyCause.
func (r *Runtime) GetUnreadyCause() error { return r.health.getUnreadyCause() }

// RequirePath makes Run fail if the file or directory at path is deleted or replaced,
// because writes to its open files would still succeed. Call it before Run.
func (r *Runtime) RequirePath(path string) error { return r.requiredPaths.addPath(path) }

// StartMesh lets the mesh dial and accept links. Run calls it too.
func (r *Runtime) StartMesh() { r.managedMesh.Start() }

// Run starts the mesh and tasks, and the Host if the Runtime has its own. When ctx ends or a task
// fails, it stops them all, waits for tasks and mesh handlers, and returns the
// failure or nil. A task that returns nil stops nothing. Call Run at most once.
func (r *Runtime) Run(ctx context.Context, tasks ...Task) error {
	defer r.managedMesh.Close()
	r.StartMesh()
	tasks = append(slices.Clip(tasks), func(ctx context.Context) error { return r.requiredPaths.watchPaths(ctx, r.DataDirectory) })
	if !r.ownsHost {
		return runTasks(ctx, tasks)
	}
	defer r.Port.Close()
	r.AcceptLinks()
	return r.Host.Run(ctx, tasks...)
}

// Close closes the mesh, and the Host if the Runtime has its own. It is idempotent.
func (r *Runtime) Close() {
	r.runtimes.CompareAndDelete(r.Epoch.number, r)
	r.Repairs.backlogs.Delete(r)
	r.deleteSharedValues()
	if r.managedMesh != nil {
		r.managedMesh.Close()
	}
	r.requiredPaths.close()
	r.Budgets.Close()
	if r.ownsHost {
		r.Host.Close()
	}
}
