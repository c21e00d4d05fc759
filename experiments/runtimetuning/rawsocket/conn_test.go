package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	requireConn := func(conn net.Conn, err error) net.Conn {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	return WrapConn(requireConn(net.Dial("tcp", listener.Addr().String()))), requireConn(Listener{listener}.Accept())
}

func TestConcurrentWritesDoNotInterleave(t *testing.T) {
	const writerCount, writeSize = 4, 8 << 20 // exceeds the socket buffers
	sender, receiver := connectPair(t)
	var writers sync.WaitGroup
	for writerIndex := range byte(writerCount) {
		writers.Go(func() { _, _ = sender.Write(bytes.Repeat([]byte{writerIndex}, writeSize)) })
	}
	go func() {
		writers.Wait()
		_ = sender.Close()
	}()
	received, err := io.ReadAll(receiver)
	if err != nil || len(received) != writerCount*writeSize {
		t.Fatalf("received %d bytes, expected %d, error %v", len(received), writerCount*writeSize, err)
	}
	for written := range slices.Chunk(received, writeSize) {
		if bytes.Count(written, written[:1]) != writeSize {
			t.Errorf("the data of writer %d contains bytes of another writer", written[0])
		}
	}
}

func TestConnKeepsPartialWritesDeadlinesAndEndOfStream(t *testing.T) {
	sender, receiver := connectPair(t)
	_ = sender.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := sender.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read returned %v, expected %v", err, os.ErrDeadlineExceeded)
	}
	sent := make([]byte, 16<<20) // exceeds the socket buffers
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		_, _ = sender.Write(sent)
		_ = sender.Close()
	}()
	if received, err := io.ReadAll(receiver); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes that differ from the %d sent, error %v", len(received), len(sent), err)
	}
	if _, err := receiver.Write(sent); err == nil {
		t.Error("Write to a closed peer succeeded")
	}
}
