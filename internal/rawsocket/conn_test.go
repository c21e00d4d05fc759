package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func TestConnKeepsPartialWritesDeadlinesAndEndOfStream(t *testing.T) {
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
	sender, receiver := WrapConn(requireConn(net.Dial("tcp", listener.Addr().String()))), requireConn(Listener{listener}.Accept())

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
