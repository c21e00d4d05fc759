package mobile

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

type channelListener chan *Verdict

func (l channelListener) OnVerdict(verdict *Verdict) { l <- verdict }

func encodeNetwork(t *testing.T, network *light.Network) string {
	content, err := network.Encode()
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestEveryMethodReportsABlockPostedDuringAPause(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		listener := make(channelListener, 8)
		config, err := convertConfig(&Config{Network: encodeNetwork(t, c.Network), DataDirectory: t.TempDir(), Listener: listener})
		c.RequireNoError(err)
		store, err := light.OpenDirectoryStore(t.TempDir())
		c.RequireNoError(err)
		config.Store = store
		node := &Node{c.StartLightNode(config), store}
		defer node.Close()

		node.Pause()
		headerHash := c.CertifyBlock(1).Hash.String()
		if verdict, err := node.WaitForHeight(1, 5000); err != nil || verdict.Status != StatusUnknown || verdict.HeaderHash != "" {
			t.Errorf("WaitForHeight during the pause = %+v, %v, expected unknown without a header", verdict, err)
		}
		node.Resume()
		checkVerdict := func(verdict *Verdict, err error) {
			t.Helper()
			if err != nil || verdict.Height != 1 || verdict.HeaderHash != headerHash || verdict.Status != StatusAvailable {
				t.Errorf("verdict = %+v, %v, expected header %s available at height 1", verdict, err, headerHash)
			}
		}
		checkVerdict(node.WaitForHeight(1, math.MaxInt64))
		checkVerdict(node.GetVerdict(1))
		checkVerdict(node.GetHeaderVerdict(headerHash))
		checkVerdict(<-listener, nil)
		if status := node.GetStatus(); status.Head != 1 || status.AvailableThrough != 1 || !status.Connected {
			t.Errorf("status = %+v, expected a connection and height 1 available", status)
		}
		if _, err := node.GetVerdict(-1); err == nil {
			t.Error("GetVerdict accepted height -1")
		}
		if _, err := node.GetHeaderVerdict("abc"); err == nil {
			t.Error("GetHeaderVerdict accepted a hash of 3 digits")
		}
	})
}

func TestStartNamesTheInvalidParameter(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	for expected, config := range map[string]*Config{
		"config":        nil,
		"DataDirectory": {Network: encodeNetwork(t, network)},
		"network file":  {DataDirectory: t.TempDir()},
		"retention":     {Network: encodeNetwork(t, network), DataDirectory: t.TempDir(), RetentionMillis: math.MinInt64},
	} {
		if _, err := Start(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestStatusConstantsMatchPackageLight(t *testing.T) {
	for status, constant := range map[light.Status]string{
		light.StatusUnknown: StatusUnknown, light.StatusAvailable: StatusAvailable, light.StatusRejected: StatusRejected,
	} {
		if constant != status.String() {
			t.Errorf("constant is %q, expected %q", constant, status)
		}
	}
}

func TestOnDemandNodeSamplesOnlyAwaitedBlocks(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlocks(1, 3)
		config, err := convertConfig(&Config{Network: encodeNetwork(t, c.Network), DataDirectory: ".", OnDemand: true})
		c.RequireNoError(err)
		config.Dial = c.Dial
		started, err := light.Start(config)
		c.RequireNoError(err)
		defer started.Close()
		node := &Node{node: started}

		_, _ = node.GetVerdict(2)
		awaited, _ := node.WaitForHeight(1, 5000)
		time.Sleep(5 * time.Second)
		read, _ := node.GetVerdict(2)
		if awaited.Status != StatusAvailable || read.Status != StatusUnknown {
			t.Errorf("verdicts %+v and %+v, expected only the awaited block to be available", awaited, read)
		}
		if status := node.GetStatus(); !status.OnDemand || status.UploadBytes == 0 ||
			status.DownloadBytes <= status.UploadBytes {
			t.Errorf("status = %+v, expected the mode and both byte counters", status)
		}
		node.SetOnDemand(false)
		c.WaitUntil("the head is available", func() bool { return node.GetStatus().AvailableThrough == 3 })
	})
}

func TestNetworkChangeClosesTheConnections(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		var isOffline atomic.Bool
		node := &Node{node: c.StartLightNode(light.Config{Dial: c.NewSwitchedDial(&isOffline)})}
		isOffline.Store(true)
		node.NotifyNetworkChange()
		if status := node.GetStatus(); status.Connections != 0 {
			t.Errorf("status = %+v, expected no connection", status)
		}
	})
}
