package service

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/chainstore"
)

// EpochsDirectoryName is the directory that holds the data of each epoch after the root epoch.
const EpochsDirectoryName = "epochs"

// Epoch tells a Runtime where its epoch ends, and the Host what the epoch still holds.
type Epoch struct {
	number uint32
	chain  *chainstore.Store

	// A role may set the remaining fields before its tasks start.

	// GetRetention describes the epoch's blocks on this server.
	GetRetention func() Retention
	// SubmitProposal returns nil once the storage nodes of the epoch have endorsed a proposal.
	SubmitProposal func(context.Context, *epoch.Proposal) error
	// DataPaths are deleted when the epoch is released. So is the directory of any epoch but the root epoch.
	DataPaths []string
}

// Retention describes the certified blocks that a server holds of one epoch.
type Retention struct {
	// HasBlocks is false if the server retains none. That holds for its peers too only if IsCaughtUp.
	HasBlocks, IsCaughtUp bool
}

func (e *Epoch) isRoot() bool {
	chain, _ := e.chain.Get()
	return chain.Root().Epoch == e.number
}

// GetEndHeight returns the first height of the next epoch, or math.MaxUint64 while no link is known.
func (e *Epoch) GetEndHeight() uint64 {
	chain, _ := e.chain.Get()
	if next, found := chain.GetNetwork(e.number + 1); found {
		return next.FirstHeight
	}
	return math.MaxUint64
}

// IsClosed reports whether the epoch certifies no new block at any height, because a later epoch has started.
func (e *Epoch) IsClosed() bool { return e.IsClosedFor(0) }

// IsClosedFor reports whether IsClosed has held for duration.
func (e *Epoch) IsClosedFor(duration time.Duration) bool {
	return e.chain.IsClosedFor(e.number, duration)
}

// GetEpochDirectory returns the data directory of the Runtime of network.
func (h *Host) GetEpochDirectory(network *roster.Network) string {
	if network.Epoch == h.Network.Epoch {
		return h.DataDirectory
	}
	return filepath.Join(h.DataDirectory, EpochsDirectoryName, strconv.FormatUint(uint64(network.Epoch), 10))
}

// ServeRuntimes serves the routes and metrics of the active Runtime beside the Host's, and those of each open Runtime
// under /epochs/NUMBER. Call it once, before Run.
func (h *Host) ServeRuntimes() {
	h.httpServer.getFallback = func() (*http.ServeMux, prometheus.Gatherer) {
		if r := h.active.Load(); r != nil {
			return r.Mux, r.Metrics
		}
		return nil, nil
	}
	h.Mux.HandleFunc("GET /epochs/{epoch}/", func(writer http.ResponseWriter, request *http.Request) {
		number, _ := strconv.ParseUint(request.PathValue("epoch"), 10, 32)
		if r, found := h.runtimes.Load(uint32(number)); found {
			http.StripPrefix("/epochs/"+request.PathValue("epoch"), r.(*Runtime).Mux).ServeHTTP(writer, request)
		} else {
			WriteError(writer, http.StatusNotFound, fmt.Errorf("this server does not run epoch %.20q", request.PathValue("epoch")))
		}
	})
}

// SetActive makes r decide the Host's health, and supply its other routes and metrics.
func (h *Host) SetActive(r *Runtime) {
	h.active.Store(r)
	h.budgets.SetActive(r.Budgets)
	h.httpServer.health.Store(r.health)
}

// SetInactive makes /readyz report cause, for a Host without a Runtime.
func (h *Host) SetInactive(cause error) {
	idle := new(health)
	idle.unreadyCause.Store(&cause)
	h.active.Store(nil)
	h.budgets.SetActive(nil)
	h.httpServer.health.Store(idle)
}

// GetLowestRetainedNetwork returns the oldest epoch that may still retain a block. It errs toward older ones.
func (h *Host) GetLowestRetainedNetwork() *roster.Network {
	chain, _ := h.Chain.Get()
	for _, network := range chain.Networks() {
		_, isRunning := h.runtimes.Load(network.Epoch)
		if isRunning || !h.IsReleased(network) && !h.Chain.IsClosedFor(network.Epoch, GetMaxEpochRetention(network)) {
			return network
		}
	}
	return chain.Latest()
}

// GetReleaseMarkerPath returns the file whose presence means that this server has released the epoch of network.
func (h *Host) GetReleaseMarkerPath(network *roster.Network) string {
	return filepath.Join(h.DataDirectory, EpochsDirectoryName, fmt.Sprintf("%d.released", network.Epoch))
}

// IsReleased reports whether the file of GetReleaseMarkerPath exists.
func (h *Host) IsReleased(network *roster.Network) bool {
	_, err := os.Stat(h.GetReleaseMarkerPath(network))
	return err == nil
}

// GetRenewalPeriod returns how long after its close an epoch still restarts the retention of a block, for a late receipt.
// Light nodes keep the cells of a recovery no longer either.
func GetRenewalPeriod(network *roster.Network) time.Duration {
	return min(network.Retention, 2*time.Hour)
}

// GetMaxEpochRetention returns how long after its close an epoch may have to retain a block.
func GetMaxEpochRetention(network *roster.Network) time.Duration {
	return GetRenewalPeriod(network) + network.Retention + network.Retention/20
}
