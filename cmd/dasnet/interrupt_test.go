//go:build unix

package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestClientCommandsEndAtASignalWhileAPipeBlocks(t *testing.T) {
	t.Chdir(t.TempDir())
	writeProofFiles(t, []byte("block"))
	if err := syscall.Mkfifo("pipe", 0o600); err != nil {
		t.Fatal(err)
	}
	for _, commandLine := range []string{
		"submit --producer 127.0.0.1:1 pipe",
		"verify --network network.toml pipe",
		"get --network pipe --height 1 --output -",
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 1)
		go func() { results <- root.ExecuteContext(ctx) }()
		cancel()
		select {
		case err := <-results:
			if !errors.Is(err, context.Canceled) {
				t.Errorf("%s: error is %v, expected context.Canceled", commandLine, err)
			}
		case <-time.After(20 * time.Second):
			t.Errorf("%s has not returned 20 s after the signal", commandLine)
		}
	}
}

func TestSubmitEndsAtItsTimeoutWhileItsInputStalls(t *testing.T) {
	t.Chdir(t.TempDir())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
	}))
	defer server.Close()
	if err := syscall.Mkfifo("pipe", 0o600); err != nil {
		t.Fatal(err)
	}
	writer, err := os.OpenFile("pipe", os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	timer := time.AfterFunc(20*time.Second, func() { _ = writer.Close() })
	_, err = runOperatorCommand("submit pipe --timeout 500ms --producer " + server.URL)
	if isInputOpen := timer.Stop(); err == nil || !strings.Contains(err.Error(), "no reply within --timeout") || !isInputOpen {
		t.Errorf("error is %v and the input is open: %t, expected a timeout before the input ends", err, isInputOpen)
	}
}

func TestSubmitReadsNoInputBeforeItIsConnected(t *testing.T) {
	t.Chdir(t.TempDir())
	server := httptest.NewServer(http.NotFoundHandler())
	server.Close()
	if err := syscall.Mkfifo("pipe", 0o600); err != nil {
		t.Fatal(err)
	}
	pipe, err := os.OpenFile("pipe", os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	if _, err := pipe.WriteString("block"); err != nil {
		t.Fatal(err)
	}
	if _, err := runOperatorCommand("submit pipe --producer " + server.URL); err == nil {
		t.Fatal("submit succeeded without a producer")
	}
	_, writeErr := pipe.WriteString(".")
	content := make([]byte, 16)
	count, readErr := pipe.Read(content)
	if err := errors.Join(writeErr, readErr); err != nil || string(content[:count]) != "block." {
		t.Errorf("the remaining input is %q with error %v, expected all of it", content[:count], err)
	}
}
