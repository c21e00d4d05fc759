//go:build !js

package lightlink

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/baltra/dasnet/internal/transport/transporttest"
)

const testIdleTimeout = 150 * time.Second

func (r *testRelay) requireDrops(t *testing.T, expected ...string) {
	t.Helper()
	r.dropMutex.Lock()
	defer r.dropMutex.Unlock()
	if !slices.Equal(r.dropReasons, expected) {
		t.Errorf("the relay counted the drops %q, expected %q", r.dropReasons, expected)
	}
}

func TestRelayFreesConnectionAfterIdleTimeout(t *testing.T) {
	const keepaliveInterval, keepaliveCount = testIdleTimeout - time.Second, 5
	runWithPipeRelay(t, keepaliveCount*keepaliveInterval+testIdleTimeout, func(t *testing.T, relay *testRelay) {
		client, server := relay.connect(t)
		go func() {
			for range keepaliveCount {
				time.Sleep(keepaliveInterval)
				_ = client.Write(nil)
			}
			// A reverse proxy may send control frames for a light node that no longer exists.
			time.Sleep(keepaliveInterval)
			_ = writeClientFrames(client, ws.NewPongFrame([]byte{1}), ws.NewFrame(ws.OpBinary, false, []byte{1}))
		}()
		for range keepaliveCount {
			_, err := server.Read()
			requireError(t, err, nil)
		}
		_, err := server.Read()
		requireError(t, err, errIdle)
		_, err = client.Read()
		requireError(t, err, io.EOF)
		relay.requireDrops(t, "client_idle")
	})
}

func TestZeroIdleTimeoutKeepsSilentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := transporttest.NewListener()
		client, server := startRelay(t, listener, listener.Dial, func(h *Handler) { h.options.IdleTimeout = 0 }).connect(t)
		time.AfterFunc(time.Hour, func() { _ = client.Write(nil) })
		_, err := server.Read()
		requireError(t, err, nil)
	})
}

// keepaliveConn starts with keepalives enabled, like the connections of a zero net.Dialer.
type keepaliveConn struct {
	net.Conn
	isKeepaliveDisabled bool
}

func (c *keepaliveConn) SetKeepAlive(isEnabled bool) error {
	c.isKeepaliveDisabled = !isEnabled
	return nil
}

func TestDialDisablesTCPKeepalivesOfCustomDialFunc(t *testing.T) {
	conn := new(keepaliveConn)
	startRelay(t, listenOnLoopback(t), func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		conn.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return conn, err
	}).connect(t)
	if !conn.isKeepaliveDisabled {
		t.Error("TCP keepalives are enabled")
	}
}

func TestFramesWithoutMessagesExhaustTheirQuota(t *testing.T) {
	start := []ws.Frame{ws.NewFrame(ws.OpBinary, false, nil)}
	for name, test := range map[string]struct {
		prefix   []ws.Frame
		repeated ws.Frame
	}{
		"pongs":                  {nil, ws.NewPongFrame(nil)},
		"pings":                  {nil, ws.NewPingFrame(nil)},
		"pongs inside a message": {start, ws.NewPongFrame(nil)},
		"empty continuations":    {start, ws.NewFrame(ws.OpContinuation, false, nil)},
		"one-byte continuations": {start, ws.NewFrame(ws.OpContinuation, false, []byte{1})},
	} {
		t.Run(name, func(t *testing.T) {
			relay := startTCPRelay(t)
			client, server := relay.connect(t)
			frames := slices.Concat(test.prefix, slices.Repeat([]ws.Frame{test.repeated}, maxOverheadFrameCount+1))
			requireError(t, writeClientFrames(client, append(frames, ws.NewCloseFrame(nil))...), nil)
			_, err := server.Read()
			requireError(t, err, errFrameQuota)
			relay.requireDrops(t, "client_frame_quota")
		})
	}
}

func TestPeriodicControlFramesStayWithinTheirQuota(t *testing.T) {
	const frameCount = 2 * maxOverheadFrameCount
	runWithPipeRelay(t, frameCount*time.Second, func(t *testing.T, relay *testRelay) {
		client, server := relay.connect(t)
		go func() {
			for range frameCount {
				time.Sleep(time.Second)
				_ = writeClientFrames(client, ws.NewPongFrame([]byte{1}))
			}
			_ = client.Write(nil)
		}()
		_, err := server.Read()
		requireError(t, err, nil)
	})
}
