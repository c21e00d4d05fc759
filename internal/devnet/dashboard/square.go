package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

// The flags of a cell, mirrored in static/square.js.
const (
	flagSampled byte = 1 << iota
	flagWithheld
	flagRecovered
)

type squareReply struct {
	Width    int    `json:"width"`
	CellSize int    `json:"cell_size"`
	Cells    []byte `json:"cells"` // the flags of each cell, row-major
	// Recoveries counts storage nodes by the state of their recovery.
	Recoveries map[string]int `json:"recoveries"`
	Defect     *Defect        `json:"defect"`
}

// squareCache holds the cells of the last header asked for, which cost 32 hashes per light node.
type squareCache struct {
	mutex    sync.Mutex
	header   header.Header
	defect   *Defect
	cells    []byte                   // flagSampled and flagWithheld for each cell of header; nil at first
	included map[history.LightID]bool // the nodes whose cells are in sampled
}

func (h *Handler) serveSquare(writer http.ResponseWriter, request *http.Request) {
	hash, err := header.ParseHash(request.PathValue("header_hash"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	reply, err := h.getSampledSquare(request.Context(), hash)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	for _, recovery := range h.listRecoveries(request.Context(), hash) {
		markRecoveredCells(reply.Cells, recovery.Bitmap)
		if recovery.State != "" {
			reply.Recoveries[recovery.State]++
		}
	}
	service.WriteJSON(writer, http.StatusOK, reply)
}

// getSampledSquare marks the withheld cells and those of the light nodes that reported on hash.
// The caller owns the reply.
func (h *Handler) getSampledSquare(ctx context.Context, hash header.Hash) (squareReply, error) {
	cache := &h.square
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.cells == nil || cache.header.Hash() != hash {
		if err := h.loadSquare(ctx, hash); err != nil {
			return squareReply{}, fmt.Errorf("header %s: %w", hash, err)
		}
	}
	geometry := cache.header.Commitment.Geometry()
	for _, light := range h.sources.Tally.ListReporters(history.Hash(hash)) {
		if cache.included[light] {
			continue
		}
		cache.included[light] = true
		for shardIndex, cellIndex := range h.sources.ListCellIndices(light, cache.header) {
			cache.cells[shardIndex*geometry.CellsPerShard()+cellIndex] |= flagSampled
		}
	}
	return squareReply{
		Width:      geometry.Width(),
		CellSize:   geometry.CellSize,
		Cells:      slices.Clone(cache.cells),
		Recoveries: make(map[string]int),
		Defect:     cache.defect,
	}, nil
}

// loadSquare replaces the cached square with that of hash, without sampled cells. It requires the cache's mutex.
func (h *Handler) loadSquare(ctx context.Context, hash header.Hash) error {
	found, err := h.findHeader(ctx, hash)
	if err != nil {
		return err
	}
	defect, err := h.sources.FindDefect(found)
	if err != nil {
		return err
	}
	width := found.Commitment.Geometry().Width()
	cells := make([]byte, width*width)
	isWithheld := h.sources.FindWithheldCells(found)
	for index := range cells {
		if isWithheld(index/width, index%width) {
			cells[index] = flagWithheld
		}
	}
	h.square.header = found
	h.square.defect = defect
	h.square.cells = cells
	h.square.included = make(map[history.LightID]bool)
	return nil
}

// markRecoveredCells sets flagRecovered on the cells in bitmap, unless that has the wrong length.
func markRecoveredCells(cells, bitmap []byte) {
	if 8*len(bitmap) != len(cells) {
		return
	}
	for index := range cells {
		cells[index] |= flagRecovered * (bitmap[index/8] >> (index % 8) & 1)
	}
}
