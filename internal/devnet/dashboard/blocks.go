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
	// Latest is the newest block that is past sampling, with or without a header.
	Latest *listedBlock `json:"latest"`
	// OverdueCount counts the honest blocks, listed or not, that are past sampling and lack over 1% of their verdicts, or without light nodes a receipt.
	OverdueCount int `json:"overdue_count"`
	// OverdueAge is that of the oldest of them.
	OverdueAge report.Milliseconds `json:"overdue_age_ms"`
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
	now := history.Now()
	if frozen := h.snapshot.Load(); frozen != nil {
		now = frozen.time
	}
	blocks := h.sources.Tally.ListBlocks(0)
	for index, block := range blocks {
		age := now.Sub(block.Scheduled)
		isWaiting := block.Unknown > 0 || block.Honest && !block.Settled
		listed := listedBlock{
			Block:          block,
			IsSampling:     !reply.HasEnded && age < samplingPeriod && isWaiting && block.Error == "",
			IsDuringOutage: isDuringOutage(reply.Outages, block.Scheduled),
		}
		if index >= len(blocks)-recentBlockCount {
			reply.Blocks = append(reply.Blocks, listed)
		}
		if listed.IsSampling {
			continue
		}
		reply.Latest = &listed
		if isOverdue(block) {
			reply.OverdueCount, reply.OverdueAge = reply.OverdueCount+1, max(reply.OverdueAge, report.ToMilliseconds(age))
		}
	}
	service.WriteJSON(writer, http.StatusOK, reply)
}

func isOverdue(block report.Block) bool {
	return block.Honest && !block.InFlight && !block.Settled && !block.VerdictP99.IsFinite()
}

// servePhases also notes that a page is open, so that the servers' traces are read often.
func (h *Handler) servePhases(writer http.ResponseWriter, request *http.Request) {
	var hash history.Hash
	if err := hash.UnmarshalText([]byte(request.PathValue("header_hash"))); err != nil {
		service.WriteError(writer, http.StatusBadRequest, err)
		return
	}
	h.isViewed.Store(true)
	service.WriteJSON(writer, http.StatusOK, h.sources.Tally.ListPhases(hash))
}

// TakeViewed reports whether a page has asked for phases since the previous call.
func (h *Handler) TakeViewed() bool { return h.isViewed.Swap(false) }
