package service

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// TraceRoute serves the retained TraceEvents whose Sequence exceeds the query parameter "after".
	TraceRoute = "/debug/trace"

	// maxTraceLength holds about 7 minutes of a relay's events at one block per 4 s.
	maxTraceLength = 1024
	// trafficSampleInterval is the resolution of TraceEvent.Traffic.
	trafficSampleInterval = time.Second

	// LinkServers and LinkLight begin the names in TraceEvent.Traffic.
	LinkServers = "servers"
	LinkLight   = "light"
)

// TraceEvent says that a block reached Stage, or, if Stage is empty, samples the server's links.
type TraceEvent struct {
	Sequence uint64    `json:"sequence"` // Starts at 1 in each process.
	Time     time.Time `json:"time"`
	Stage    string    `json:"stage,omitzero"`
	Height   uint64    `json:"height,omitzero"`
	// Traffic holds the totals of traffic.Counter.AddTotals since the process started.
	Traffic map[string]uint64 `json:"traffic,omitempty"`
	// RelayWriteCount and RelayLinkCount are the fields of transport.Statistics.
	RelayWriteCount uint64 `json:"relay_write_count,omitzero"`
	RelayLinkCount  int    `json:"relay_link_count,omitzero"`
}

// trace retains the latest events.
type trace struct {
	mutex        sync.Mutex
	events       []TraceEvent
	lastSequence uint64
}

// RecordStage notes the time at which the block at height first reached stage on this server, for the
// devnet's report. stage must be a constant. A repeated call changes nothing and does not allocate.
func (h *Host) RecordStage(stage string, height uint64) {
	h.trace.addEvent(TraceEvent{Stage: stage, Height: height})
}

// sampleTraffic runs until ctx ends.
func (h *Host) sampleTraffic(ctx context.Context) error {
	timing.RunPeriodically(ctx, trafficSampleInterval, func() {
		statistics := h.Port.GetStatistics()
		event := TraceEvent{Traffic: map[string]uint64{}}
		statistics.Traffic.AddTotals(event.Traffic, LinkServers)
		h.LightTraffic.AddTotals(event.Traffic, LinkLight)
		if active := h.active.Load(); active != nil && h.Role == roster.RoleRelay {
			event.RelayWriteCount, event.RelayLinkCount = statistics.RelayWriteCount, active.managedMesh.GetStatistics().RelayLinkCount
		}
		h.trace.addEvent(event)
	})
	return nil
}

func (t *trace) addEvent(event TraceEvent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if event.Stage != "" && t.hasStage(event.Stage, event.Height) {
		return
	}
	t.lastSequence++
	event.Sequence, event.Time = t.lastSequence, time.Now()
	t.events = append(t.events[max(0, len(t.events)+1-maxTraceLength):], event)
}

func (t *trace) hasStage(stage string, height uint64) bool {
	for index := range slices.Backward(t.events) {
		if t.events[index].Height == height && t.events[index].Stage == stage {
			return true
		}
	}
	return false
}

func (t *trace) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	parameters, queryErr := ParseQuery(request, "after")
	after, err := strconv.ParseUint(cmp.Or(parameters.Get("after"), "0"), 10, 64)
	if err := cmp.Or(queryErr, err); err != nil {
		WriteError(writer, http.StatusBadRequest, err)
		return
	}
	t.mutex.Lock()
	events := append([]TraceEvent{}, t.events...)
	t.mutex.Unlock()
	WriteJSON(writer, http.StatusOK, slices.DeleteFunc(events, func(event TraceEvent) bool { return event.Sequence <= after }))
}
