package service

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
)

func TestTraceServesEachStageOnceAndStaysBounded(t *testing.T) {
	runtime := new(Host)
	fetchEvents := func(after int) (events []TraceEvent) {
		response := httptest.NewRecorder()
		target := TraceRoute + "?after=" + strconv.Itoa(after)
		runtime.trace.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil))
		if err := json.Unmarshal(response.Body.Bytes(), &events); err != nil {
			t.Fatal(err)
		}
		return events
	}
	for height := range uint64(maxTraceLength) {
		runtime.RecordStage("exit", height)
		runtime.RecordStage("entry", height)
		runtime.RecordStage("exit", height)
	}
	if events := fetchEvents(0); len(events) != maxTraceLength || events[0].Height != maxTraceLength/2 {
		t.Errorf("the trace has %d events from height %d, expected the latest %d", len(events), events[0].Height, maxTraceLength)
	}
	if events := fetchEvents(2*maxTraceLength - 1); len(events) != 1 || events[0].Stage != "entry" {
		t.Errorf("the events after the last but one are %+v, expected one of stage entry", events)
	}
}
