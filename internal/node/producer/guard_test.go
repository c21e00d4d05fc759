package producer

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func TestTokenIsRequiredOnEveryAPIRoute(t *testing.T) {
	runProducerTest(t, Options{Token: "secret"}, func(_ *testing.T, f *fixture) {
		for path, method := range map[string]string{"/v1/blocks": http.MethodPost, "/put": http.MethodPost, "/put/": http.MethodPost, "/v1/blocks/1": http.MethodGet, "/get/0x01": http.MethodGet} {
			f.sendRequest(newRequest(method, path, nil), http.StatusUnauthorized)
		}
		for authorization, expectedStatus := range map[string]int{
			"Bearer secret": http.StatusOK, "bearer secret": http.StatusOK, "Basic OnNlY3JldA==": http.StatusOK,
			"Bearer secre": http.StatusUnauthorized, "Bearer ": http.StatusUnauthorized, "secret": http.StatusUnauthorized,
		} {
			request := newSubmission("block")
			request.Host = "producer.example"
			request.Header.Set("Authorization", authorization)
			f.sendRequest(request, expectedStatus)
		}
	})
}

func TestCrossOriginRequestsAreRefused(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		for field, expectedStatus := range map[[2]string]int{
			{"Origin", "https://other.example"}: http.StatusForbidden,
			{"Origin", "http://127.0.0.1:8080"}: http.StatusForbidden,
			{"Origin", "null"}:                  http.StatusForbidden,
			{"Sec-Fetch-Site", "cross-site"}:    http.StatusForbidden,
			{"Sec-Fetch-Site", "same-site"}:     http.StatusForbidden,
			{"Origin", "http://127.0.0.1"}:      http.StatusOK,
		} {
			request := newSubmission("block")
			request.Header.Set(field[0], field[1])
			f.sendRequest(request, expectedStatus)
		}
		rebound := newSubmission("block")
		rebound.Host = "rebound.example"
		f.sendRequest(rebound, http.StatusForbidden)
	})
}

func TestPublicAddressRequiresToken(t *testing.T) {
	for address, isLoopback := range map[string]bool{"127.0.0.1:1": true, "[::1]:1": true, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false} {
		if err := checkListenAddress(address, ""); (err == nil) != isLoopback || checkListenAddress(address, "secret") != nil {
			t.Errorf("address %s without a token: error is %v, isLoopback is %t", address, err, isLoopback)
		}
	}
}

func TestLoadToken(t *testing.T) {
	t.Setenv(TokenVariable, "from-environment")
	if token, err := LoadToken(""); token != "from-environment" {
		t.Errorf("token is %q and error is %v", token, err)
	}
	path := filepath.Join(t.TempDir(), "token")
	for content, expected := range map[string]string{
		"\xff\xfek\x00\r\x00\n\x00": "k", // UTF-16, as PowerShell writes it
		"secret\n":                  "secret", "\ufeffsecret\r\n": "secret", "\n": "", "two words": "",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if token, err := LoadToken(path); token != expected || (err == nil) == (expected == "") {
			t.Errorf("file %q: token is %q and error is %v, expected %q", content, token, err, expected)
		}
	}
}
