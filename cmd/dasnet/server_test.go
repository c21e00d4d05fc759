//go:build unix

package main

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func TestHangupReloadsInsteadOfEndingProcess(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo --output network.toml keys", "quorum 4")
	config, err := (&nodeFlags{networkFile: "network.toml", logLevel: "error"}).loadConfig()
	if err != nil {
		t.Fatal(err)
	}
	reloads := make(chan struct{}, 1)
	config.Reloader.Register("test", func() error {
		reloads <- struct{}{}
		return nil
	})
	defer config.Reloader.Register("test", func() error { return nil })
	for range 2 {
		if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
			t.Fatal(err)
		}
		select {
		case <-reloads:
		case <-time.After(time.Minute):
			t.Fatal("SIGHUP caused no reload")
		}
	}
}
