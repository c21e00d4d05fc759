package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func newClientWithCredentials(h *handler, user, password string) getFunc {
	return func(path string) *httptest.ResponseRecorder {
		recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
		request.SetBasicAuth(user, password)
		newMux(h).ServeHTTP(recorder, request)
		return recorder
	}
}

func TestCredentialsOtherThanTheValidityHashDiscardNothing(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	h := newTestHandler(t, cluster, HandlerConfig{})
	validPath, foreignPath := formatPath(t, cluster, cluster.AddBlock(1, []byte("block"))), formatForeignPath(t)
	newClientWithHash(h).requireReply(t, validPath, http.StatusOK, "block") // The gateway now has a rollup record.
	hash, wrong := h.validityHash, strings.Repeat("5", 64)
	for _, credentials := range [][2]string{{wrong, ""}, {"0x" + wrong, ""}, {wrong[1:], ""}, {hash[1:], ""}, {"", wrong}, {"user", "0X" + wrong}, {hash, wrong}} {
		get := newClientWithCredentials(h, credentials[0], credentials[1])
		get.requireReply(t, foreignPath, http.StatusServiceUnavailable, "")
		get.requireReply(t, validPath, http.StatusServiceUnavailable, "")
	}
	for _, credentials := range [][2]string{{"VALIDITY_HASH", ""}, {"user", "password"}, {"<" + wrong + ">", ""}} {
		get := newClientWithCredentials(h, credentials[0], credentials[1])
		get.requireReply(t, foreignPath, http.StatusServiceUnavailable, "")
		get.requireReply(t, validPath, http.StatusOK, "block")
	}
	for _, credentials := range [][2]string{{hash, ""}, {"0x" + strings.ToUpper(hash), ""}, {"", hash}, {hash, "password"}} {
		withoutRecord := newTestHandler(t, cluster, HandlerConfig{})
		newClientWithCredentials(withoutRecord, credentials[0], credentials[1]).requireReply(t, foreignPath, http.StatusOK, "")
	}
}

func TestHexadecimalTokenOfAProducerIsNoValidityHash(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	h, token := newTestHandler(t, cluster, HandlerConfig{IsPasswordToken: true}), strings.Repeat("5", 64)
	for _, user := range []string{"", h.validityHash} {
		get := newClientWithCredentials(h, user, token)
		get.requireReply(t, formatPath(t, cluster, cluster.AddBlock(1, []byte("block"))), http.StatusOK, "block")
		get.requireReply(t, formatForeignPath(t), http.StatusOK, "")
	}
}
