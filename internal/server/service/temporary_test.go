package service

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestLockDirectoryRemovesTemporaryFileOfKilledProcess(t *testing.T) {
	temporaryPath := filepath.Join(t.TempDir(), ".last-height.123456.tmp")
	if err := os.WriteFile(temporaryPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	lock, err := LockDirectory(filepath.Dir(temporaryPath))
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if _, err := os.Stat(temporaryPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat of the temporary file = %v, expected %v", err, fs.ErrNotExist)
	}
}
