package transport_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestReaderNamesADifferingNetworkFileAndBacksOff(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.startNode(0)
		for expected, network := range rostertest.ListMismatches(t, c.network) {
			dialer := &cluster{}
			listener, _ := c.listeners.Load(c.network.Storage[0].Address)
			dialer.listeners.Store(c.network.Storage[0].Address, listener)
			reader := transport.NewReader(network, dialer.dial)
			defer reader.Close()
			for range 15 {
				_, err := reader.Request(t.Context(), getStorageID(0), kindEcho, nil, 0)
				rostertest.RequireMismatch(t, err, expected)
				time.Sleep(time.Second)
			}
			if dialCount := dialer.dialCount.Load(); dialCount != 1 {
				t.Errorf("%s: %d dials in 15 s, expected 1", expected, dialCount)
			}
		}
	})
}

func TestMemberWithADifferingNetworkFileLogsOneErrorAndHasNoLink(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.startNode(1)
		c.startNode(2)
		for expected, network := range rostertest.ListMismatches(t, c.network) {
			var log bytes.Buffer
			node, err := transport.NewNode(transport.Config{
				Network: network, Key: c.keys[getStorageID(3)], Listener: transporttest.NewListener(), Dial: c.dial,
				Logger: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError})),
			})
			requireNoError(t, err)
			node.Start()
			time.Sleep(30 * time.Second)
			statistics := node.GetStatistics()
			node.Close()
			rostertest.RequireMismatch(t, statistics.RosterError, expected)
			if statistics.MemberLinkCount != 0 || strings.Count(log.String(), "\n") != 1 {
				t.Errorf("%s: %d links and log %q, expected none and one line", expected, statistics.MemberLinkCount, &log)
			}
		}
	})
}
