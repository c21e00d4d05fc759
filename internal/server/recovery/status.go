package recovery

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	maxFinishedCount = 256
	// maxBitmapCount exceeds the number of attempts that can run at once.
	maxBitmapCount = 3 * maxSlotCount
)

// State is the progress of one block's recovery at one storage node.
type State string

const (
	// StateQueued waits for a slot or for the next round.
	StateQueued State = "queued"
	// StateStandby leaves the round to higher-ranked nodes, until a takeover.
	StateStandby State = "standby"
	// StateCollecting gathers cells from relays.
	StateCollecting State = "collecting"
	// StateInsufficient waits for a retry, because light nodes supplied too few cells.
	StateInsufficient State = "insufficient"
	// StateRebuilt is final: this node decoded the block from light nodes' cells.
	StateRebuilt State = "rebuilt"
	// StateAvailable is final: another server supplied the block.
	StateAvailable State = "available"
	// StateRejected is final: a fraud proof exists.
	StateRejected State = "rejected"
)

// Status is one element of the reply to GET /v1/recoveries.
type Status struct {
	Height     uint64      `json:"height"`
	HeaderHash header.Hash `json:"header_hash"`
	State      State       `json:"state"`
	// CellCount is the number of distinct cells in the latest attempt.
	CellCount int `json:"cell_count"`
	// MinimumCellCount is necessary but not sufficient: random cells need nearly twice as many.
	MinimumCellCount int       `json:"minimum_cell_count"`
	FailureCount     int       `json:"failure_count"`
	StartedAt        time.Time `json:"started_at"`
	RetryAt          time.Time `json:"retry_at,omitzero"`
	FinishedAt       time.Time `json:"finished_at,omitzero"`
}

// StatusDetail is the reply to GET /v1/recoveries/{header_hash}. Width and
// Bitmap are set if this node collected the block's cells recently.
type StatusDetail struct {
	Status
	Width int `json:"width,omitzero"`
	// Bitmap marks the received cells, row-major; bit i is Bitmap[i/8] >> (i%8) & 1.
	Bitmap []byte `json:"bitmap,omitzero"`
}

// listStatuses returns the pending and the recently finished recoveries, newest block first.
func (r *Recoverer) listStatuses() []Status {
	r.lock.Lock()
	defer r.lock.Unlock()
	statuses := append([]Status{}, r.finished...)
	for _, entry := range r.jobs {
		statuses = append(statuses, r.describeJob(entry))
	}
	slices.SortFunc(statuses, func(left, right Status) int {
		return cmp.Or(cmp.Compare(right.Height, left.Height), right.StartedAt.Compare(left.StartedAt))
	})
	return statuses
}

// describeJob requires r.lock.
func (r *Recoverer) describeJob(entry *job) Status {
	status := Status{
		Height:           entry.header.Height,
		HeaderHash:       entry.hash,
		State:            entry.state,
		CellCount:        entry.cellCount,
		MinimumCellCount: getMinimumCellCount(entry.header),
		FailureCount:     entry.failureCount,
		StartedAt:        entry.startTime,
	}
	if entry.state == StateInsufficient {
		status.RetryAt = entry.dueTime
	} else if attempt := r.findCollector(entry.hash); attempt != nil {
		status.CellCount = attempt.countCells()
	}
	return status
}

// findCollector returns this node's latest attempt for hash, or nil. It requires r.lock.
func (r *Recoverer) findCollector(hash header.Hash) *collector {
	for _, attempt := range slices.Backward(r.recentCollectors) {
		if attempt.header.Hash() == hash {
			return attempt
		}
	}
	return nil
}

// statusSource is a Recoverer or a Pool.
type statusSource interface{ listStatuses() []Status }

// serveStatusList registers the route that lists the recoveries of source, and those of the process's other epochs.
func serveStatusList(runtime *service.Runtime, source statusSource) {
	runtime.Share(source)
	runtime.Mux.HandleFunc("GET /v1/recoveries", func(writer http.ResponseWriter, _ *http.Request) {
		statuses := []Status{}
		for _, shared := range service.ListShared[statusSource](runtime.Host) {
			statuses = append(statuses, shared.listStatuses()...)
		}
		service.WriteJSON(writer, http.StatusOK, statuses)
	})
}

func (r *Recoverer) serveStatusDetail(writer http.ResponseWriter, request *http.Request) {
	hash, err := header.ParseHash(request.PathValue("header_hash"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	for _, shared := range service.ListShared[*Recoverer](r.runtime.Host) {
		if detail, found := shared.findDetail(hash); found {
			service.WriteJSON(writer, http.StatusOK, detail)
			return
		}
	}
	http.Error(writer, fmt.Sprintf("no recovery of header %s", hash), http.StatusNotFound)
}

func (r *Recoverer) findDetail(hash header.Hash) (_ StatusDetail, found bool) {
	statuses := r.listStatuses()
	index := slices.IndexFunc(statuses, func(status Status) bool { return status.HeaderHash == hash })
	if index < 0 {
		return StatusDetail{}, false
	}
	detail := StatusDetail{Status: statuses[index]}
	r.lock.Lock()
	attempt := r.findCollector(hash)
	r.lock.Unlock()
	if attempt != nil {
		detail.Width, detail.Bitmap = attempt.received.width, attempt.copyBitmap()
	}
	return detail, true
}
