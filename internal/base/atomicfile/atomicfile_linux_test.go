package atomicfile

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// On Linux, /dev/null refuses fsync.
func TestSyncFileAlsoSyncsItsDirectories(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := SyncFile(file, t.TempDir(), os.DevNull); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("error is %v, expected %v", err, syscall.EINVAL)
	}
}
