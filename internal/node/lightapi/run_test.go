package lightapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/light"
)

func TestNodeIsNotReadyWhileRelaysDoNotAnswer(t *testing.T) {
	server, err := service.NewHTTPServer("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		dialer := c.NewFaultyDialer()
		node := c.StartLightNode(light.Config{Dial: dialer.Dial})
		server.SetReadinessCheck(newReadinessCheck(node))
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
		for _, phase := range []struct {
			state        relaytest.LinkState
			duration     time.Duration
			expectedCode int
		}{
			{relaytest.LinkWorking, 4 * time.Second, http.StatusOK},
			{relaytest.LinkPaused, 16 * time.Second, http.StatusServiceUnavailable}, // The node polls within the first second.
			{relaytest.LinkWorking, time.Second, http.StatusOK},
		} {
			dialer.SetState(phase.state)
			time.Sleep(phase.duration)
			response := httptest.NewRecorder()
			server.Mux.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", nil))
			if response.Code != phase.expectedCode {
				t.Errorf("/readyz answers %d after phase %+v", response.Code, phase)
			}
		}
	})
}
