// Package dashboard serves the devnet's live page: the square of a block with
// its sampled, withheld and recovered cells, verdicts, latency and phases per block,
// and node health. Except for its health probes, it does work only while a page is open.
package dashboard

import (
	"context"
	"embed"
	"net/http"
	"path"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/netsource"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

//go:embed static
var staticFiles embed.FS

// Node is one process of the devnet.
type Node struct {
	Role      string `json:"role"` // one of history's Role constants
	Index     int    `json:"index"`
	HTTP      string `json:"http"` // host:port
	Colluding bool   `json:"colluding"`
}

// Sources supplies the page's data. All fields are required, and the functions
// are called concurrently.
type Sources struct {
	Tally *report.Tally
	// HasLoad is false if the devnet submits no blocks by itself.
	HasLoad   bool
	ListNodes func() []Node
	// FindHeader returns the header with the given hash.
	FindHeader func(context.Context, header.Hash) (header.Header, error)
	// ListCellIndices returns the cell that a light node samples in each shard.
	// Only a devnet knows this, because it created the nodes' secrets.
	ListCellIndices func(history.LightID, header.Header) [square.ShardCount]int
	// FindWithheldCells returns a test for the cells that the scenario's producer withheld from a block.
	FindWithheldCells func(header.Header) func(rowIndex, columnIndex int) bool
	// FindDefect returns how the scenario's producer mis-encoded a block, or nil if it did not.
	FindDefect func(header.Header) (*Defect, error)
}

// Handler serves the page and its JSON routes.
type Handler struct {
	sources  Sources
	mux      *http.ServeMux
	snapshot atomic.Pointer[snapshot] // nil until Freeze
	square   squareCache
	outages  outageLog
	isViewed atomic.Bool
	// isStarting is true while nodes that do not answer may not have started yet.
	isStarting atomic.Bool
}

// NewHandler returns a Handler that reads from sources.
func NewHandler(sources Sources) *Handler {
	h := &Handler{sources: sources, mux: http.NewServeMux()}
	h.mux.HandleFunc("GET /", serveStaticFile)
	h.mux.HandleFunc("GET /api/squares/{header_hash}", h.serveSquare)
	h.mux.HandleFunc("GET /api/phases/{header_hash}", h.servePhases)
	h.mux.HandleFunc("GET /api/blocks", h.serveBlocks)
	h.mux.HandleFunc("GET /api/nodes", func(writer http.ResponseWriter, request *http.Request) {
		service.WriteJSON(writer, http.StatusOK, h.listNodeHealth(request.Context()))
	})
	return h
}

// SetStarting sets whether the network is starting. A node that does not answer is then not reported as down.
func (h *Handler) SetStarting(isStarting bool) { h.isStarting.Store(isStarting) }

// ServeHTTP refuses requests for hosts other than loopback, which prevents DNS rebinding.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !netsource.IsLoopbackHost(request.Host) {
		http.Error(writer, "the dashboard serves only loopback host names", http.StatusForbidden)
		return
	}
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	h.mux.ServeHTTP(writer, request)
}

func serveStaticFile(writer http.ResponseWriter, request *http.Request) {
	http.ServeFileFS(writer, request, staticFiles, path.Join("static", request.URL.Path))
}
