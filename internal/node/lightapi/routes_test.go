package lightapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

func TestRoutesServeVerdictsStatusAndEvents(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		mux := http.NewServeMux()
		registerRoutes(mux, c.StartLightNode(light.Config{}), "")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var streaming sync.WaitGroup
		stream := httptest.NewRecorder()
		streaming.Go(func() {
			mux.ServeHTTP(stream, httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/verdicts", nil))
		})
		time.Sleep(time.Millisecond)
		hash := c.CertifyBlock(1).Hash.String()
		streaming.Wait()

		available := fmt.Sprintf(`{"height":1,"header_hash":%q,"status":"available","reason":"`, hash)
		if !strings.Contains(stream.Body.String(), "\n\ndata: "+available) || stream.Header().Get("Content-Type") != "text/event-stream" {
			t.Errorf("event stream = %q with headers %v", stream.Body, stream.Header())
		}
		if buffering := stream.Header().Get("X-Accel-Buffering"); buffering != "no" {
			t.Errorf("X-Accel-Buffering = %q, expected no, without which nginx buffers the stream", buffering)
		}
		for _, test := range []struct {
			path       string
			statusCode int
			expected   string
		}{
			{"/v1/verdicts/1", 200, available},
			{"/v1/verdicts/1?header_hash=0x" + hash, 200, available},
			{"/v1/verdicts/2?header_hash=" + hash, 200, `"status":"unknown","reason":"the header is at height 1"`},
			{"/v1/verdicts/1?header_hash=" + strings.Repeat("ab", 32), 200, `"status":"unknown","reason":"the header has not`},
			{"/v1/verdicts/99", 200, `{"height":99,"header_hash":"","status":"unknown","reason":"the header has not`},
			{"/v1/verdicts/0", 200, `"status":"unknown"`},
			{"/v1/verdicts/-1", 400, `height \"-1\"`},
			{"/v1/verdicts/1?header_hash=xyz", 400, "header_hash"},
			{"/v1/verdicts/1?header_hash=" + strings.Repeat("ab", 32) + ";", 400, "malformed query"},
			{"/v1/verdicts/1?header_hash=%zz", 400, "malformed query"},
			{"/v1/verdicts/1?header_hash=" + hash + "&header_hash=" + strings.Repeat("ab", 32), 400, "occurs 2 times"},
			{"/v1/verdicts/1?headerhash=" + strings.Repeat("ab", 32), 400, "unknown query parameter"},
			{"/v1/status", 200, `{"head":1,"first_height":1,"available_through":1,`},
		} {
			recorder := httptest.NewRecorder()
			mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, test.path, nil))
			if recorder.Code != test.statusCode || !strings.Contains(recorder.Body.String(), test.expected) {
				t.Errorf("GET %s = %d %s, expected %d with %s", test.path, recorder.Code, recorder.Body, test.statusCode, test.expected)
			}
		}
	})
}

func TestRoutesRequestOldBlocksAndSwitchTheMode(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		blocks := c.CertifyBlocks(1, 4)
		node := c.StartLightNode(light.Config{})
		mux := http.NewServeMux()
		registerRoutes(mux, node, "")
		setRemoteClient := func(request *http.Request) { request.RemoteAddr = "192.0.2.1:1234" }
		setReboundHost := func(request *http.Request) { request.Host = "rebound.example" }
		setCrossOrigin := func(request *http.Request) { request.Header.Set("Sec-Fetch-Site", "cross-site") }
		for _, test := range []struct {
			route, body   string
			modifyRequest func(*http.Request)
			statusCode    int
			expected      string
		}{
			{"PUT /v1/mode", `{"on_demand":true}`, setRemoteClient, 403, "loopback"},
			{"PUT /v1/mode", `{"on_demand":true}`, setReboundHost, 403, "loopback"},
			{"PUT /v1/mode", `{"ondemand":true}`, nil, 400, "on_demand"},
			{"PUT /v1/mode", `{"on_demand":null}`, nil, 400, "on_demand"},
			{"DELETE /v1/backlog", "", setRemoteClient, 403, "loopback"},
			{"POST /v1/network-change", "", setRemoteClient, 403, "loopback"},
			{"POST /v1/network-change", "", setCrossOrigin, 403, "cross-origin"},
			{"DELETE /v1/backlog", "", nil, 200, `"on_demand":false`},
			{"PUT /v1/mode", `{"on_demand":true}`, nil, 200, `"on_demand":true`},
			{"POST /v1/verdicts/1", "", nil, 200, `{"height":1,`},
			{"POST /v1/verdicts/2?header_hash=" + blocks[1].Hash.String(), "", nil, 200, `{"height":2,`},
			{"POST /v1/verdicts/3", "", setCrossOrigin, 403, "cross-origin"},
			{"POST /v1/verdicts/3?header_hash=%zz", "", nil, 400, "malformed query"},
			{"GET /v1/verdicts/3", "", nil, 200, `"status":"unknown"`},
		} {
			method, path, _ := strings.Cut(test.route, " ")
			request := httptest.NewRequest(method, "http://localhost"+path, strings.NewReader(test.body))
			request.RemoteAddr = "127.0.0.1:1234"
			if test.modifyRequest != nil {
				test.modifyRequest(request)
			}
			recorder := httptest.NewRecorder()
			mux.ServeHTTP(recorder, request)
			if recorder.Code != test.statusCode || !strings.Contains(recorder.Body.String(), test.expected) {
				t.Errorf("%s = %d %s, expected %d with %s",
					test.route, recorder.Code, recorder.Body, test.statusCode, test.expected)
			}
		}
		c.WaitForStatus(node, light.StatusAvailable, blocks[:2]...)
		time.Sleep(5 * time.Second)
		if verdict := node.GetVerdict(3); verdict.Status != light.StatusUnknown {
			t.Errorf("verdict = %+v, expected that neither GET nor a refused POST samples a block", verdict)
		}
	})
}

func TestNetworkChangeRouteClosesTheConnections(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		var isOffline atomic.Bool
		mux := http.NewServeMux()
		registerRoutes(mux, c.StartLightNode(light.Config{Dial: c.NewSwitchedDial(&isOffline)}), "")
		isOffline.Store(true)
		request := httptest.NewRequest(http.MethodPost, "http://localhost/v1/network-change", nil)
		request.RemoteAddr = "127.0.0.1:1234"
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, request)
		if recorder.Code != http.StatusOK || !strings.Contains(recorder.Body.String(), `"connections":0`) {
			t.Errorf("reply = %d %s, expected a status without connections", recorder.Code, recorder.Body)
		}
	})
}
