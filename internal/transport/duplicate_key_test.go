package transport_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestPeerReportsTwoProcessesWithOneKeyButNoRestart(t *testing.T) {
	for _, id := range []roster.NodeID{getStorageID(0), getStorageID(2), producerID} {
		for _, isRestart := range []bool{false, true} {
			runCluster(t, func(t *testing.T, c *cluster) {
				var log bytes.Buffer
				listener := transporttest.NewListener()
				member, _ := c.network.GetMember(getStorageID(1))
				c.listeners.Store(member.Address, listener)
				observer, err := transport.NewNode(transport.Config{
					Network: c.network, Key: c.keys[getStorageID(1)], Listener: listener, Dial: c.dial,
					Logger: slog.New(slog.NewTextHandler(&log, nil)),
				})
				requireNoError(t, err)
				observer.Start()
				for range 2 {
					process := c.newMember(id)
					process.Start()
					time.Sleep(10 * time.Second)
					if isRestart {
						process.Close()
					}
				}
				observer.Close()
				if isReported := strings.Contains(log.String(), "another process uses this node's key"); isReported == isRestart {
					t.Errorf("%v: isReported = %t with isRestart = %t", id, isReported, isRestart)
				}
			})
		}
	}
}
