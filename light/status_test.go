package light_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

func TestUnreachableRelaysAreNamedInStatusAndInOneWarningPerMinute(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		const cause = "certificate signed by unknown authority"
		var isReachable atomic.Bool
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if isReachable.Load() {
				return c.Dial(ctx, network, address)
			}
			return nil, errors.New(cause)
		}
		var log bytes.Buffer
		node := startNode(t, c, light.Config{Dial: dial, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		time.Sleep(90 * time.Second)
		if status := node.GetStatus(); !strings.Contains(status.Error, cause) {
			t.Errorf("status = %+v, expected the error %q", status, cause)
		}
		isReachable.Store(true)
		c.WaitUntil("the error is cleared", func() bool { return node.GetStatus().Error == "" })
		node.Close()
		if strings.Count(log.String(), "level=WARN") != 2 || strings.Count(log.String(), cause) != 2 {
			t.Errorf("log = %s, expected two warnings with the cause", &log)
		}
	})
}

func TestDifferingNetworkFileIsNamedOnceAndDialsBackOff(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		other, _ := rostertest.NewNetwork(t, 6, 6)
		changed := *c.Network
		changed.Storage = append(other.Storage[:1:1], c.Network.Storage[1:]...)
		c.StopNodes(c.Relays[0]) // Its refused dials must not hide the mismatch.
		var dialCount atomic.Int64
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return c.Dial(ctx, network, address)
		}
		var log bytes.Buffer
		logger := slog.New(slog.NewTextHandler(&log, nil))
		node := startNode(t, c, light.Config{Network: &changed, Dial: dial, Logger: logger})
		for range 15 {
			time.Sleep(time.Second)
			if status := node.GetStatus(); status.Connected || !strings.Contains(status.Error, "network file") {
				t.Fatalf("status = %+v, expected an error that names the network file", status)
			}
		}
		node.Close()
		if count := dialCount.Load(); count > 15 {
			t.Errorf("%d dials in 15 s, expected at most 15", count)
		}
		if strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), "network file") {
			t.Errorf("log = %s, expected one entry that names the network file", &log)
		}
	})
}

// meteredConn counts the bytes that it reads and writes.
type meteredConn struct {
	net.Conn
	readCount, writtenCount *atomic.Uint64
}

func (c meteredConn) Read(buffer []byte) (count int, err error) {
	defer func() { c.readCount.Add(uint64(count)) }()
	return c.Conn.Read(buffer)
}

func (c meteredConn) Write(data []byte) (count int, err error) {
	defer func() { c.writtenCount.Add(uint64(count)) }()
	return c.Conn.Write(data)
}

func TestByteCountersMatchTheSockets(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		var readCount, writtenCount atomic.Uint64
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := c.Dial(ctx, network, address)
			return meteredConn{conn, &readCount, &writtenCount}, err
		}
		node := c.StartLightNode(light.Config{Dial: dial})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
		node.Close()
		status := node.GetStatus()
		if status.DownloadBytes != readCount.Load() || status.UploadBytes != writtenCount.Load() {
			t.Errorf("status = %+v, expected %d bytes down and %d up", status, readCount.Load(), writtenCount.Load())
		}
	})
}

func TestPauseReleasesTheStoreAndResumeWaitsForIt(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		path := t.TempDir()
		store, err := light.OpenDirectoryStore(path)
		c.RequireNoError(err)
		defer store.Close()
		node := c.StartLightNode(light.Config{Store: store})
		defer node.Close()
		node.Pause()
		other, err := light.OpenDirectoryStore(path)
		c.RequireNoError(err)

		node.Resume()
		block := c.CertifyBlock(1)
		time.Sleep(5 * time.Second)
		if status := node.GetStatus(); status.Head != 0 || !strings.Contains(status.Error, "already in use") {
			t.Errorf("status = %+v, expected a node that waits for its store", status)
		}
		c.RequireNoError(other.Close())
		c.WaitForStatus(node, light.StatusAvailable, block)
		if _, err := light.OpenDirectoryStore(path); err == nil || node.GetStatus().Error != "" {
			t.Errorf("OpenDirectoryStore = %v with status %+v, expected a locked store", err, node.GetStatus())
		}
	})
}
