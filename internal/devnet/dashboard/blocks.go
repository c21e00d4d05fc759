package dashboard

import (
	"net/http"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	// recentBlockCount is the number of headers that the page shows.
	recentBlockCount = 40
	// samplingPeriod is the age up to which a block's missing verdicts are expected.
	// It includes the second that a verdict may take to reach the history.
	samplingPeriod = 4 * time.Second
)

type blocksReply struct {
	Run      history.Run   `json:"run"`
	HasLoad  bool          `json:"has_load"`
	HasEnded bool          `json:"has_ended"`
	Blocks   []listedBlock `json:"blocks"`
	Outages  []outage      `json:"outages"`
}

type listedBlock struct {
	report.Block
	// IsSampling means that verdicts are missing and the block is younger than samplingPeriod.
	IsSampling bool `json:"is_sampling"`
	// IsDuringOutage means that a node was down when the block was submitted.
	IsDuringOutage bool `json:"is_during_outage"`
}

func (h *Handler) serveBlocks(writer http.ResponseWriter, _ *http.Request) {
	reply := blocksReply{
		Run:      h.sources.Tally.GetRun(),
		HasLoad:  h.sources.HasLoad,
		HasEnded: h.snapshot.Load() != nil,
		Blocks:   []listedBlock{},
		Outages:  h.outages.listOutages(),
	}
	for _, block := range h.sources.Tally.ListBlocks(recentBlockCount) {
		isNew := !reply.HasEnded && history.Now().Sub(block.Scheduled) < samplingPeriod
		reply.Blocks = append(reply.Blocks, listedBlock{
			Block:          block,
			IsSampling:     isNew && block.Unknown > 0 && block.Error == "",
			IsDuringOutage: isDuringOutage(reply.Outages, block.Scheduled),
		})
	}
	service.WriteJSON(writer, http.StatusOK, reply)
}
