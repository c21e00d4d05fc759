// Command walletcost measures a wallet's traffic and waiting time on a running network.
// Without heights it follows every block. With heights, a fresh on-demand node checks each.
//
//	go run ./walletcost NETWORK_FILE [HEIGHT...]
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/baltra/dasnet/light"
)

const (
	warmupBlockCount = 12
	// measuredBlockCount covers one renewal of every circuit.
	measuredBlockCount = 32
	// blocksPerDay is that of the reference load, a block every 4 s.
	blocksPerDay = 21600
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: walletcost NETWORK_FILE [HEIGHT...]")
	}
	network := requireValue(light.LoadNetwork(os.Args[1]))
	if len(os.Args) == 2 {
		measureFollowing(network)
	}
	for _, argument := range os.Args[2:] {
		measureRequest(network, requireValue(strconv.ParseUint(argument, 10, 64)))
	}
}

func measureFollowing(network *light.Network) {
	node := requireValue(light.Start(light.Config{Network: network}))
	defer node.Close()
	waitForBlocks := func(blockCount uint64) light.NodeStatus {
		return waitForStatus(node, func(s light.NodeStatus) bool {
			return s.AvailableThrough >= s.FirstHeight+blockCount
		})
	}
	first := waitForBlocks(warmupBlockCount)
	last := waitForBlocks(warmupBlockCount + measuredBlockCount)
	blockCount := last.AvailableThrough - first.AvailableThrough
	downloadBytes := (last.DownloadBytes - first.DownloadBytes) / blockCount
	uploadBytes := (last.UploadBytes - first.UploadBytes) / blockCount
	fmt.Printf("per block: %d B down, %d B up; per day: %d MB; %d connections\n",
		downloadBytes, uploadBytes, (downloadBytes+uploadBytes)*blocksPerDay/1e6, last.Connections)
}

func measureRequest(network *light.Network, height uint64) {
	startedAt := time.Now()
	node := requireValue(light.Start(light.Config{Network: network, OnDemand: true}))
	defer node.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	verdict := requireValue(node.WaitForHeight(ctx, height))
	latency := time.Since(startedAt).Round(time.Millisecond)
	idle := waitForStatus(node, func(s light.NodeStatus) bool { return s.Connections == 0 })
	fmt.Printf("height %d: %v after %v; %d B down and %d B up until idle after %v\n", height, verdict.Status, latency,
		idle.DownloadBytes, idle.UploadBytes, time.Since(startedAt).Round(time.Second))
}

func waitForStatus(node *light.Node, isReached func(light.NodeStatus) bool) light.NodeStatus {
	for {
		if status := node.GetStatus(); isReached(status) {
			return status
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
