package runner

import (
	"net/http"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/devnet/dashboard"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/square"
)

func (r *runner) newDashboard() http.Handler {
	var nodes []dashboard.Node
	for _, n := range r.listNodes() {
		isMalicious := r.timeline.IsMalicious(scenario.Node{Role: scenario.Role(n.Role), Index: n.Index})
		nodes = append(nodes, dashboard.Node{Role: n.Role, Index: n.Index, HTTP: n.HTTP, Colluding: isMalicious})
	}
	return dashboard.NewHandler(dashboard.Sources{
		Tally:             r.tally,
		ListNodes:         func() []dashboard.Node { return nodes },
		FindHeader:        r.reader.FindSignedHeader,
		ListCellIndices:   r.listCellIndices,
		FindWithheldCells: r.findWithheldCells,
	})
}

func (r *runner) listCellIndices(id history.LightID, sampled header.Header) (cellIndices [square.ShardCount]int) {
	secret := sampler.Secret(r.Plan.DeriveLightSecret(id))
	for shardIndex := range cellIndices {
		cellIndices[shardIndex] = secret.DeriveCellIndex(sampled, shardIndex)
	}
	return cellIndices
}

func (r *runner) findWithheldCells(signed header.Header) func(rowIndex, columnIndex int) bool {
	hash := history.Hash(signed.Hash())
	for _, block := range r.listBlocks() {
		if block.HeaderHash == hash {
			return r.findAttack(block).SelectWithheldCells(signed.Commitment.Geometry()).Contains
		}
	}
	return attack.CellSet{}.Contains
}
