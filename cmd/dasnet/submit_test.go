package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

func TestSubmitPrintsItsKeyUnlessTheProducerRefusedTheBlock(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("block", []byte("block"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		status              int
		contentLength, body string
		expectsKey          bool
	}{
		"TruncatedReply": {http.StatusOK, "100", `{"hei`, true},
		"MalformedReply": {http.StatusOK, "5", `{"hei`, true},
		"ProxyTimeout":   {http.StatusRequestTimeout, "0", "", true},
		"Unavailable":    {http.StatusServiceUnavailable, "0", "", true},
		"KeyReused":      {http.StatusUnprocessableEntity, "0", "", false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", test.contentLength)
			writer.WriteHeader(test.status)
			_, _ = writer.Write([]byte(test.body))
		}))
		_, err := runOperatorCommand("submit block --producer " + server.URL)
		server.Close()
		if err == nil || strings.Contains(err.Error(), "--idempotency-key") != test.expectsKey {
			t.Errorf("%s: error is %v, expected one that names the key: %t", name, err, test.expectsKey)
		}
	}
}
