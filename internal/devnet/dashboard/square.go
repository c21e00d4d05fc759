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
}

// squareSource builds squareReply values. It caches the sampled cells of the
// last header asked for, which cost 32 hashes per light node.
type squareSource struct {
	Sources

	mutex    sync.Mutex
	header   header.Header
	cells    []byte                   // flagSampled and flagWithheld for each cell of header; nil at first
	included map[history.LightID]bool // the nodes whose cells are in sampled
}

func (s *squareSource) serveSquare(writer http.ResponseWriter, request *http.Request) {
	hash, err := header.ParseHash(request.PathValue("header_hash"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, nodes := request.Context(), s.ListNodes()
	reply, err := s.getSampledSquare(ctx, hash)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	for _, recovery := range fetchRecoveries(ctx, nodes, hash) {
		markRecoveredCells(reply.Cells, recovery.Bitmap)
		if recovery.State != "" {
			reply.Recoveries[recovery.State]++
		}
	}
	service.WriteJSON(writer, http.StatusOK, reply)
}

// getSampledSquare marks the withheld cells and those of the light nodes that reported on hash.
// The caller owns the reply.
func (s *squareSource) getSampledSquare(ctx context.Context, hash header.Hash) (squareReply, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cells == nil || s.header.Hash() != hash {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		found, err := s.FindHeader(ctx, hash)
		if err != nil {
			return squareReply{}, fmt.Errorf("find header %s: %w", hash, err)
		}
		width := found.Commitment.Geometry().Width()
		s.header, s.cells, s.included = found, make([]byte, width*width), make(map[history.LightID]bool)
		isWithheld := s.FindWithheldCells(found)
		for index := range s.cells {
			if isWithheld(index/width, index%width) {
				s.cells[index] = flagWithheld
			}
		}
	}
	geometry := s.header.Commitment.Geometry()
	for _, light := range s.Tally.ListReporters(history.Hash(hash)) {
		if s.included[light] {
			continue
		}
		s.included[light] = true
		for shardIndex, cellIndex := range s.ListCellIndices(light, s.header) {
			s.cells[shardIndex*geometry.CellsPerShard()+cellIndex] |= flagSampled
		}
	}
	return squareReply{geometry.Width(), geometry.CellSize, slices.Clone(s.cells), make(map[string]int)}, nil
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
