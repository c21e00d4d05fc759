package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

func TestEveryDurationFlagReadsDays(t *testing.T) {
	flagCount := 0
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = commands[1:] {
		commands = append(commands, commands[0].Commands()...)
		commands[0].Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() != "duration" {
				return
			}
			flagCount++
			if err := flag.Value.Set("7d"); err != nil {
				t.Errorf("%s --%s: %v", commands[0].CommandPath(), flag.Name, err)
			}
		})
	}
	if flagCount == 0 {
		t.Error("no flag has the type duration")
	}
}

func writeBlockFile(t *testing.T, length int) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("block", bytes.Repeat([]byte{1}, length), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestFailedSubmitNamesKeyForRetry(t *testing.T) {
	writeBlockFile(t, 1)
	keys := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		keys <- request.Header.Get("Idempotency-Key")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	_, err := runOperatorCommand("submit block --producer " + server.URL)
	key := <-keys
	if err == nil || key == "" || !strings.Contains(err.Error(), key) {
		t.Fatalf("error is %v, expected it to name the key %q", err, key)
	}
	_, _ = runOperatorCommand("submit block --producer " + server.URL + " --idempotency-key " + key)
	if repeatedKey := <-keys; repeatedKey != key {
		t.Errorf("the retry has key %q, expected %q", repeatedKey, key)
	}
}

func TestSubmitTimesOutOnlyWithoutProgress(t *testing.T) {
	const blockLength, uploadSeconds = 1 << 20, 300
	writeBlockFile(t, blockLength)
	defaultTransport := http.DefaultTransport
	defer func() { http.DefaultTransport = defaultTransport }()
	synctest.Test(t, func(t *testing.T) {
		mux := http.NewServeMux()
		mux.HandleFunc("slow/", func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})
			_, _ = io.Copy(io.Discard, servicetest.NewSlowReader(request.Body, blockLength/uploadSeconds))
			_, _ = io.WriteString(writer, `{"height":1,"header_hash":"`+strings.Repeat("ab", 32)+`"}`)
		})
		mux.HandleFunc("stalled/", func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
		http.DefaultTransport = servicetest.NewMemoryServer(t, mux).Client.Transport
		expectOperatorOutput(t, "submit block --producer slow", `"height":1`)
		_, err := runOperatorCommand("submit block --producer stalled")
		if err == nil || !strings.Contains(err.Error(), "no progress") {
			t.Errorf("error is %v, expected a timeout without progress", err)
		}
	})
}
