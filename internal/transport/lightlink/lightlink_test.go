//go:build !js

package lightlink

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"go.uber.org/goleak"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testRelay is relay 0 of network. It passes its connections to the test.
type testRelay struct {
	net.Listener
	network               *roster.Network
	dialer                *Dialer
	accepted              chan Conn
	readCount, writeCount atomic.Int64

	dropMutex   sync.Mutex
	dropReasons []string
}

func (r *testRelay) recordDrop(reason string) {
	r.dropMutex.Lock()
	defer r.dropMutex.Unlock()
	r.dropReasons = append(r.dropReasons, reason)
}

type countingConn struct {
	net.Conn
	relay *testRelay
}

func (c countingConn) Write(data []byte) (int, error) {
	c.relay.writeCount.Add(1)
	return c.Conn.Write(data)
}

func (c countingConn) Read(data []byte) (int, error) {
	c.relay.readCount.Add(1)
	return c.Conn.Read(data)
}

func (r *testRelay) Accept() (net.Conn, error) {
	conn, err := r.Listener.Accept()
	return countingConn{Conn: conn, relay: r}, err
}

func startRelay(t testing.TB, listener net.Listener, dial DialFunc, modifiers ...func(*Handler)) *testRelay {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	network.Relays[0].LightURL = "ws://" + listener.Addr().String()
	dialer, err := NewDialer(network, dial)
	requireError(t, err, nil)
	relay := &testRelay{Listener: listener, network: network, dialer: dialer, accepted: make(chan Conn, 1)}
	ctx := t.Context()
	serve := func(conn Conn) {
		relay.accepted <- conn
		<-ctx.Done()
	}
	options := HandlerOptions{IdleTimeout: testIdleTimeout, CountDrop: relay.recordDrop}
	server := &http.Server{Handler: NewHandler(network, keys[roster.NodeID{Role: roster.RoleRelay}], serve, options)}
	for _, modifyHandler := range modifiers {
		modifyHandler(server.Handler.(*Handler))
	}
	go func() { _ = server.Serve(relay) }()
	t.Cleanup(func() { _ = server.Close() })
	return relay
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireError(t, err, nil)
	return listener
}

func startTCPRelay(t testing.TB, modifiers ...func(*Handler)) *testRelay {
	return startRelay(t, listenOnLoopback(t), nil, modifiers...)
}

func (r *testRelay) connect(t testing.TB) (client, server Conn) {
	// The connection must outlive the context of Dial.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client, err := r.dialer.Dial(ctx, 0)
	requireError(t, err, nil)
	t.Cleanup(func() { _ = client.Close() })
	return client, <-r.accepted
}

func requireError(t testing.TB, err, expected error) {
	if !errors.Is(err, expected) {
		t.Helper()
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func requireTransfer(t *testing.T, writer, reader Conn, size int) {
	t.Helper()
	sent, writeResult := make([]byte, size), make(chan error)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(sent)
	go func() { writeResult <- writer.Write(sent) }()
	received, err := reader.Read()
	requireError(t, errors.Join(err, <-writeResult), nil)
	if !bytes.Equal(received, sent) {
		t.Fatalf("received %d bytes that differ from the %d sent", len(received), size)
	}
}

func TestMessagesOfEverySizeArriveWithBothCiphers(t *testing.T) {
	relay := startTCPRelay(t)
	for _, cipherID := range []byte{cipherAESGCM, cipherChaChaPoly} {
		relay.dialer.preamble.cipherID = cipherID
		client, server := relay.connect(t)
		requireErrorText(t, client.Write(make([]byte, MaxUplinkSize+1)), "exceeds the limit")
		requireErrorText(t, server.Write(make([]byte, MaxDownlinkSize+1)), "exceeds the limit")
		for _, size := range []int{
			0, 1, 18_000, initialReadSize - 16, chunkSize - 1, chunkSize, chunkSize + 1, MaxUplinkSize,
		} {
			requireTransfer(t, client, server, size)
			requireTransfer(t, server, client, size)
		}
		requireTransfer(t, server, client, 2*chunkSize)
		requireTransfer(t, server, client, MaxDownlinkSize)
		requireError(t, client.Close(), nil)
	}
}

func TestHandshakeAndDownlinkMessageTakeOneWriteEach(t *testing.T) {
	relay := startTCPRelay(t)
	client, server := relay.connect(t)
	requireTransfer(t, server, client, 18_000)
	if writeCount := relay.writeCount.Load(); writeCount != 2 {
		t.Errorf("%d writes, expected 2", writeCount)
	}
}

func TestSmallMessageTakesOneRead(t *testing.T) {
	relay := startTCPRelay(t)
	client, server := relay.connect(t)
	relay.readCount.Store(0)
	requireTransfer(t, client, server, 200)
	if readCount := relay.readCount.Load(); readCount != 1 {
		t.Errorf("%d reads, expected 1", readCount)
	}
}

func getStream(conn Conn) *stream { return &conn.(*session).conn.socket.(*nativeSocket).stream }

func writeClientFrames(client Conn, frames ...ws.Frame) (err error) {
	for _, frame := range frames {
		err = errors.Join(err, ws.WriteFrame(getStream(client), ws.MaskFrame(frame)))
	}
	return err
}

// Browsers and reverse proxies may fragment a message and send pings at any frame boundary.
func TestFragmentsAreJoinedAndPingsAnswered(t *testing.T) {
	client, server := startTCPRelay(t).connect(t)
	ciphertext, err := client.(*session).conn.sendCipher.Encrypt(nil, []byte{0}, []byte("message"))
	requireError(t, err, nil)
	ciphertext = append(ciphertext, 0)
	requireError(t, writeClientFrames(client,
		ws.NewPingFrame([]byte("before")),
		ws.NewFrame(ws.OpBinary, false, ciphertext[:5]),
		ws.NewPingFrame([]byte("between")),
		ws.NewFrame(ws.OpContinuation, true, ciphertext[5:]),
	), nil)
	if message, err := server.Read(); err != nil || string(message) != "message" {
		t.Fatalf("Read returned %q and error %v", message, err)
	}
	for _, expected := range []string{"before", "between"} {
		frames, err := wsutil.ReadServerMessage(getStream(client).conn, nil)
		if err != nil || frames[0].OpCode != ws.OpPong || string(frames[0].Payload) != expected {
			t.Errorf("received %+v and error %v, expected a pong with %q", frames, err, expected)
		}
	}
}

func TestInvalidUplinkClosesOnlyItsConnection(t *testing.T) {
	relay := startTCPRelay(t)
	otherClient, otherServer := relay.connect(t)
	for expected, send := range map[string]func(*session) error{
		"exceeds the limit": func(c *session) error {
			c.conn.maxWriteSize++
			return c.Write(make([]byte, MaxUplinkSize+1))
		},
		"decrypt chunk": func(c *session) error { return c.conn.socket.writeMessage(make([]byte, maxHeaderSize+5)) },
		"expected binary": func(c *session) error {
			return writeClientFrames(c, ws.NewTextFrame(nil))
		},
		"must be masked": func(c *session) error {
			return ws.WriteFrame(getStream(c), ws.NewBinaryFrame(nil))
		},
		"closed with code 1001": func(c *session) error {
			return writeClientFrames(c, ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusGoingAway, "")))
		},
	} {
		client, server := relay.connect(t)
		go func() { _ = send(client.(*session)) }()
		_, err := server.Read()
		requireErrorText(t, err, expected)
		if _, err := client.Read(); err == nil {
			t.Errorf("%s: the connection stayed open", expected)
		}
	}
	relay.requireDrops(t, slices.Repeat([]string{"client_protocol_error"}, 4)...) // A close frame is no drop.
	requireTransfer(t, otherClient, otherServer, 10)
}

func TestErrorsOmitTheClientAddress(t *testing.T) {
	client, server := startTCPRelay(t).connect(t)
	tcpConn := getStream(client).conn.(*countedConn).Conn.(*net.TCPConn)
	if server.RemoteAddress() != tcpConn.LocalAddr().String() {
		t.Errorf("RemoteAddress is %s, expected %s", server.RemoteAddress(), tcpConn.LocalAddr())
	}
	// A reset yields a net.OpError, which names both addresses.
	requireError(t, errors.Join(tcpConn.SetLinger(0), tcpConn.Close()), nil)
	if _, err := server.Read(); err == nil || strings.Contains(err.Error(), "127.0.0.1") {
		t.Errorf("read error is %v", err)
	}
}

// runWithPipeRelay runs test on a simulated clock, and checks how long it takes.
func runWithPipeRelay(t *testing.T, expected time.Duration, test func(*testing.T, *testRelay)) {
	synctest.Test(t, func(t *testing.T) {
		listener, start := transporttest.NewListener(), time.Now()
		test(t, startRelay(t, listener, listener.Dial))
		if elapsed := time.Since(start); elapsed != expected {
			t.Errorf("%v of simulated time elapsed, expected %v", elapsed, expected)
		}
	})
}

func TestDialTimesOutOnSilentRelay(t *testing.T) {
	runWithPipeRelay(t, handshakeTimeout, func(t *testing.T, relay *testRelay) {
		// The relay reads the request, so writeTimeout cannot end the dial in place of handshakeTimeout.
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, server) }()
		dial := func(context.Context, string, string) (net.Conn, error) { return client, nil }
		_, err := Dial(t.Context(), relay.network, 0, dial)
		requireError(t, err, context.DeadlineExceeded)
	})
}

func TestWriteTimesOutWhenClientStopsReading(t *testing.T) {
	runWithPipeRelay(t, writeTimeout, func(t *testing.T, relay *testRelay) {
		_, server := relay.connect(t)
		requireError(t, server.Write(make([]byte, 100)), os.ErrDeadlineExceeded)
	})
}

func TestCloseUnblocksReadAndWrite(t *testing.T) {
	runWithPipeRelay(t, 0, func(t *testing.T, relay *testRelay) {
		client, _ := relay.connect(t)
		results := make(chan error)
		go func() { results <- client.Write(nil) }()
		go func() {
			_, err := client.Read()
			results <- err
		}()
		synctest.Wait()
		requireError(t, client.Close(), nil)
		for range 2 {
			if <-results == nil {
				t.Error("a blocked call succeeded after Close")
			}
		}
	})
}

func TestWaitForDataConsumesNothingAndClosesOnFailure(t *testing.T) {
	client, server := startTCPRelay(t).connect(t)
	requireError(t, errors.Join(server.Write([]byte("message")), server.Close()), nil)
	for range 2 {
		requireError(t, client.WaitForData(), nil)
	}
	if message, err := client.Read(); string(message) != "message" {
		t.Fatalf("read %q with error %v, expected the message", message, err)
	}
	requireError(t, client.WaitForData(), io.EOF)
	requireError(t, client.Write(nil), net.ErrClosed)
}
