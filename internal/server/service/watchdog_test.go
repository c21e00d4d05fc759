package service

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedServerIsNeitherReadyNorHealthy(t *testing.T) {
	server, err := NewHTTPServer("")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	server.SetReady(true)
	synctest.Test(t, func(t *testing.T) {
		requireStatuses := func(expectedReadiness, expectedHealth int) {
			t.Helper()
			for path, expected := range map[string]int{"/readyz": expectedReadiness, "/healthz": expectedHealth} {
				recorder := httptest.NewRecorder()
				if server.Mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil)); recorder.Code != expected {
					t.Errorf("%s answers %d, expected %d", path, recorder.Code, expected)
				}
			}
		}
		unblocked := make(chan struct{})
		go (&Runtime{health: server.health.Load()}).RunWatchdog(t.Context(), func() { <-unblocked })
		time.Sleep(readinessTimeout / 2)
		requireStatuses(http.StatusOK, http.StatusOK)
		time.Sleep(readinessTimeout)
		requireStatuses(http.StatusServiceUnavailable, http.StatusOK)
		time.Sleep(livenessTimeout)
		requireStatuses(http.StatusServiceUnavailable, http.StatusServiceUnavailable)
		close(unblocked)
		synctest.Wait()
		requireStatuses(http.StatusOK, http.StatusOK)
	})
}
