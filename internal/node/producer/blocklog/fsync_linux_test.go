package blocklog

import (
	"errors"
	"os"
	"testing"
)

// On Linux, /dev/null accepts every write and refuses fsync.
func TestUploadIsNotDurableWithoutFsync(t *testing.T) {
	file, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	u := &Upload{chunks: make(chan []byte), written: make(chan struct{})}
	go u.writeFile(file)
	u.chunks <- []byte("block")
	close(u.chunks)
	if err := u.WaitForSync(); !errors.Is(err, ErrDisk) {
		t.Errorf("error is %v, expected %v", err, ErrDisk)
	}
}
