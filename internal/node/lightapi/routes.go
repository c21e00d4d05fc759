package lightapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/light"
)

// keepAliveInterval keeps proxies from closing an idle event stream. It is also the write timeout.
const keepAliveInterval = 15 * time.Second

type api struct{ node *light.Node }

// verdictReply has an empty header_hash where the node knows no header.
type verdictReply struct {
	Height     uint64       `json:"height"`
	HeaderHash string       `json:"header_hash"`
	Status     light.Status `json:"status"`
	Reason     string       `json:"reason"`
}

func newVerdictReply(verdict light.Verdict) verdictReply {
	reply := verdictReply{Height: verdict.Height, Status: verdict.Status, Reason: verdict.Reason}
	if verdict.HeaderHash != (light.Hash{}) {
		reply.HeaderHash = verdict.HeaderHash.String()
	}
	return reply
}

func registerRoutes(mux *http.ServeMux, node *light.Node) {
	a := api{node}
	mux.HandleFunc("GET /v1/verdicts/{height}", a.serveVerdict)
	mux.HandleFunc("GET /v1/verdicts", a.streamVerdicts)
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		service.WriteJSON(writer, http.StatusOK, node.GetStatus())
	})
}

func (a api) serveVerdict(writer http.ResponseWriter, request *http.Request) {
	verdict, err := a.findVerdict(request)
	if err != nil {
		service.WriteError(writer, http.StatusBadRequest, err)
		return
	}
	service.WriteJSON(writer, http.StatusOK, newVerdictReply(verdict))
}

func (a api) findVerdict(request *http.Request) (light.Verdict, error) {
	height, err := strconv.ParseUint(request.PathValue("height"), 10, 64)
	if err != nil {
		return light.Verdict{}, fmt.Errorf("height %q is not an unsigned 64-bit integer", request.PathValue("height"))
	}
	query, err := service.ParseQuery(request, "header_hash")
	if err != nil {
		return light.Verdict{}, err
	}
	if !query.Has("header_hash") {
		return a.node.GetVerdict(height), nil
	}
	hash, err := light.ParseHash(query.Get("header_hash"))
	if err != nil {
		return light.Verdict{}, fmt.Errorf("header_hash: %w", err)
	}
	verdict := a.node.GetHeaderVerdict(hash)
	if verdict.Height != 0 && verdict.Height != height {
		verdict = light.Verdict{HeaderHash: hash, Reason: fmt.Sprintf("the header is at height %d", verdict.Height)}
	}
	verdict.Height = height
	return verdict, nil
}

// streamVerdicts sends each verdict as a server-sent event.
func (a api) streamVerdicts(writer http.ResponseWriter, request *http.Request) {
	verdicts, controller := a.node.Subscribe(request.Context()), http.NewResponseController(writer)
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store, no-transform")
	writer.Header().Set("X-Accel-Buffering", "no") // nginx otherwise holds events until its buffer is full.
	for event := ": connected"; ; {
		_ = controller.SetWriteDeadline(time.Now().Add(keepAliveInterval))
		if _, err := fmt.Fprintf(writer, "%s\n\n", event); err != nil || controller.Flush() != nil {
			return
		}
		select {
		case verdict, isOpen := <-verdicts:
			if !isOpen {
				return
			}
			data, _ := json.Marshal(newVerdictReply(verdict)) // No field can fail to encode.
			event = "data: " + string(data)
		case <-time.After(keepAliveInterval):
			event = ": keep-alive"
		}
	}
}
