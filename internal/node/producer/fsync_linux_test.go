package producer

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
	u := &upload{chunks: make(chan []byte), written: make(chan struct{})}
	go u.writeFile(file)
	u.chunks <- []byte("block")
	close(u.chunks)
	if err := u.waitForSync(); !errors.Is(err, errDisk) {
		t.Errorf("error is %v, expected %v", err, errDisk)
	}
}
