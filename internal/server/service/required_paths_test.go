//go:build unix

package service

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestRunFailsAfterTheDataDirectoryIsDeleted(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	runtime := openRuntime(t, newTestConfig(t, network, keys[firstStorageID]))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := runtime.Run(ctx, func(context.Context) error { return os.RemoveAll(runtime.DataDirectory) })
	if err == nil || !strings.Contains(err.Error(), "LOCK was deleted or replaced") {
		t.Errorf("Run returned %v, expected an error that names the lock file", err)
	}
}

func TestOnlyAnUnlinkedPathStopsAServer(t *testing.T) {
	for name, test := range map[string]struct {
		// replacePath is called after path was renamed to savedPath.
		replacePath func(path, savedPath string) error
		expectsStop bool
	}{
		"absent":     {func(string, string) error { return nil }, true},
		"replaced":   {func(path, _ string) error { return os.Mkdir(path, 0o700) }, true},
		"stat error": {func(path, _ string) error { return os.Symlink(path, path) }, false},
		"transient absences": {func(path, savedPath string) error {
			const absenceDuration = 3 * pathCheckInterval / 2
			time.Sleep(absenceDuration)
			err := os.Rename(savedPath, path)
			for range maxFailedPathCheckCount {
				time.Sleep(absenceDuration)
				err = errors.Join(err, os.Rename(path, savedPath))
				time.Sleep(absenceDuration)
				err = errors.Join(err, os.Rename(savedPath, path))
			}
			return err
		}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			runtime, path := new(Runtime), filepath.Join(t.TempDir(), "ledger")
			defer runtime.requiredPaths.close()
			if err := errors.Join(os.Mkdir(path, 0o700), runtime.RequirePath(path), os.Rename(path, path+".saved")); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			result := make(chan error, 1)
			go func() { result <- runtime.requiredPaths.watchPaths(ctx, runtime.DataDirectory) }()
			if err := test.replacePath(path, path+".saved"); err != nil {
				t.Error(err)
			}
			if err := <-result; (err != nil) != test.expectsStop {
				t.Errorf("%s: watchRequiredPaths returned %v", name, err)
			}
		})
	}
}
