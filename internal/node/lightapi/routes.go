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
	Height     uint64         `json:"height"`
	HeaderHash string         `json:"header_hash"`
	Status     light.Status   `json:"status"`
	Reason     string         `json:"reason"`
	Evidence   light.Evidence `json:"evidence,omitempty"`
}

func newVerdictReply(verdict light.Verdict) verdictReply {
	reply := verdictReply{Height: verdict.Height, Status: verdict.Status, Reason: verdict.Reason, Evidence: verdict.Evidence}
	if verdict.HeaderHash != (light.Hash{}) {
		reply.HeaderHash = verdict.HeaderHash.String()
	}
	return reply
}

func registerRoutes(mux *http.ServeMux, node *light.Node, gatewayURL string) {
	a, reads := api{node}, readAPI{node, gatewayURL, make(chan struct{}, maxReadCount)}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/verdicts/{height}", a.serveVerdict)
	routes.HandleFunc("POST /v1/verdicts/{height}", a.serveVerdict)
	routes.HandleFunc("GET /v1/verdicts", a.streamVerdicts)
	routes.HandleFunc("POST /v1/ranges/{height}", reads.serveRange)
	routes.HandleFunc("POST /v1/commitments/{commitment}", reads.serveCommitment)
	routes.HandleFunc("GET /v1/status", a.serveStatus)
	routes.HandleFunc("PUT /v1/mode", requireLocalClient(a.setMode))
	routes.HandleFunc("DELETE /v1/backlog", requireLocalClient(a.skipBacklog))
	routes.HandleFunc("POST /v1/network-change", requireLocalClient(a.notifyNetworkChange))
	mux.Handle("/v1/", http.NewCrossOriginProtection().Handler(routes))
}

func (a api) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	service.WriteJSON(writer, http.StatusOK, a.node.GetStatus())
}

// blockSelector names a height, and one of its headers unless hash is nil.
type blockSelector struct {
	height uint64
	hash   *light.Hash
}

// parseBlockSelector also admits the query parameters otherNames.
func parseBlockSelector(request *http.Request, otherNames ...string) (block blockSelector, err error) {
	block.height, err = strconv.ParseUint(request.PathValue("height"), 10, 64)
	if err != nil {
		return block, fmt.Errorf("height %q is not an unsigned 64-bit integer", request.PathValue("height"))
	}
	query, err := service.ParseQuery(request, append(otherNames, "header_hash")...)
	if err != nil || !query.Has("header_hash") {
		return block, err
	}
	hash, err := light.ParseHash(query.Get("header_hash"))
	if err != nil {
		return block, fmt.Errorf("header_hash: %w", err)
	}
	block.hash = &hash
	return block, nil
}

func (a api) serveVerdict(writer http.ResponseWriter, request *http.Request) {
	block, err := parseBlockSelector(request)
	if err != nil {
		service.WriteError(writer, http.StatusBadRequest, err)
		return
	}
	if request.Method == http.MethodPost {
		a.requestBlock(block)
	}
	service.WriteJSON(writer, http.StatusOK, newVerdictReply(a.findVerdict(block)))
}

func (a api) requestBlock(block blockSelector) {
	if block.hash == nil {
		a.node.RequestHeight(block.height)
	} else {
		a.node.RequestHeader(*block.hash)
	}
}

func (a api) findVerdict(block blockSelector) light.Verdict {
	if block.hash == nil {
		return a.node.GetVerdict(block.height)
	}
	verdict := a.node.GetHeaderVerdict(*block.hash)
	if verdict.Height != 0 && verdict.Height != block.height {
		reason := fmt.Sprintf("the header is at height %d", verdict.Height)
		verdict = light.Verdict{HeaderHash: *block.hash, Reason: reason}
	} else if verdict.Height == 0 && a.node.IsPruned(block.height) {
		verdict.Reason = light.ErrPruned.Error()
	}
	verdict.Height = block.height
	return verdict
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
