package main

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/linkability"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	blockInterval = 4 * time.Second
	// A light node renews a circuit within renewalWindow after the second block before its span.
	renewalWindow = time.Second
)

func getBlockTime(height uint64) history.Time {
	return history.Time(0).Add(time.Duration(height+1) * blockInterval)
}

// findSpan returns the span that contains height. Spans are staggered by class.
func (c config) findSpan(class onion.Class, height uint64) onion.HeightRange {
	spanLength := uint64(c.spanLength)
	last := height + spanLength - 1 - (height+onion.SpanLength-uint64(class)*onion.GroupLength)%spanLength
	return onion.HeightRange{First: max(last, spanLength) - spanLength + 1, Last: last}
}

func deriveSeed(node history.LightID, class onion.Class, height uint64) onion.Seed {
	input := binary.BigEndian.AppendUint32([]byte{byte(class)}, uint32(node))
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(input, height/onion.GroupLength))
	return onion.Seed(digest[:])
}

func (n *network) drawTime(start history.Time, window time.Duration) history.Time {
	return start.Add(time.Duration(n.random.Int64N(int64(window))))
}

// planLightNodes starts every light node before the first block, and replaces churnCount of them at random times.
func (n *network) planLightNodes() {
	end := getBlockTime(uint64(n.blockCount + 1))
	for index := range n.lightCount {
		departure := end
		if index < n.churnCount {
			departure = n.drawTime(getBlockTime(1), end.Sub(getBlockTime(1)))
			n.planLightNode(history.LightID(n.lightCount+index), departure, end)
		}
		n.planLightNode(history.LightID(index), n.drawTime(getBlockTime(0), renewalWindow), departure)
	}
}

func (n *network) planLightNode(node history.LightID, arrival, departure history.Time) {
	address, entryIndex := strconv.Itoa(int(node)), n.random.IntN(n.relayCount)
	n.connections = append(n.connections, scenario.Connection{Time: arrival, Light: node, LocalAddress: address})
	n.logs[entryIndex] = append(n.logs[entryIndex],
		linkability.Observation{Kind: linkability.EntryConnected, Time: arrival, Address: address},
		linkability.Observation{Kind: linkability.EntryReceivedSubscription, Time: arrival, Address: address},
		linkability.Observation{Kind: linkability.EntryDisconnected, Time: departure, Address: address})
	// Consecutive classes use distinct exits.
	exitOrder := slices.DeleteFunc(n.random.Perm(n.relayCount), func(index int) bool { return index == entryIndex })
	deriveOwnSeed := func(class onion.Class, height uint64) onion.Seed { return deriveSeed(node, class, height) }
	head := uint64(arrival.Sub(getBlockTime(0)) / blockInterval)
	for class := range onion.Class(onion.ClassCount) {
		first, sendTime := max(head, 1), arrival
		for sendTime < departure {
			path := onion.Path{Entry: entryIndex, Middle: entryIndex, Exit: exitOrder[int(class)%len(exitOrder)]}
			for n.pathLength == 3 && (path.Middle == path.Entry || path.Middle == path.Exit) {
				path.Middle = n.random.IntN(n.relayCount)
			}
			heights := onion.HeightRange{First: first, Last: n.findSpan(class, first).Last}
			n.circuits = append(n.circuits, &circuit{
				Request: onion.Request{Path: path, Subscription: onion.NewSubscription(class, heights, deriveOwnSeed)},
				address: address, time: sendTime, departure: departure, isStartUp: sendTime < getBlockTime(1),
			})
			first, sendTime = heights.Last+1, max(arrival, n.drawTime(getBlockTime(heights.Last-1), renewalWindow))
		}
	}
}
