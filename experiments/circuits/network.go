package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/devnet/adversary/linkability"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// batchDelay is how long a relay collects requests before it sends them.
	batchDelay = 25 * time.Millisecond
	// renewalReleaseDelay is when, after a block, the relay before the exit sends the renewals that it holds.
	renewalReleaseDelay = 2500 * time.Millisecond
	// Each pair of relays has a fixed one-way delay in this range.
	minLinkDelay, maxLinkDelay = 5 * time.Millisecond, 50 * time.Millisecond
)

// network is one simulated run.
type network struct {
	config
	roster     *roster.Network
	keys       []*roster.PrivateKey // By relay index.
	random     *rand.Rand
	linkDelays map[[2]int]time.Duration

	circuits    []*circuit
	connections []scenario.Connection
	logs        [][]linkability.Observation // By relay index.

	// The costs exclude the requests of start-up.
	lightNanoseconds, relayNanoseconds, requestBytes, replyBytes atomic.Int64
}

// circuit is a request and what each relay derived from it. On a path of two relays, Middle is Entry.
type circuit struct {
	onion.Request
	address   string
	departure history.Time
	isStartUp bool
	// time is when the request is at its current relay.
	time history.Time

	entryTag, exitTag linkability.Tag
	openedSeeds       []byte
}

func simulateNetwork(c config) (*network, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	n := &network{config: c, random: rand.New(rand.NewPCG(c.seed, 0)), linkDelays: map[[2]int]time.Duration{}}
	if err := n.generateRelays(); err != nil {
		return nil, err
	}
	n.planLightNodes()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for batch := range slices.Chunk(n.circuits, 256) {
		group.Go(func() (err error) {
			for _, planned := range batch {
				err = cmp.Or(err, n.runCircuit(planned))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	n.logRequests()
	return n, nil
}

func (n *network) generateRelays() error {
	if n.relayCount < 6 {
		return fmt.Errorf("relays %d is below the minimum of 6", n.relayCount)
	}
	n.roster, n.logs = new(roster.Network), make([][]linkability.Observation, n.relayCount)
	for relayIndex := range n.relayCount {
		key, err := roster.GenerateKey(roster.RoleRelay)
		if err != nil {
			return err
		}
		n.keys, n.roster.Relays = append(n.keys, key), append(n.roster.Relays, key.NewMember("", ""))
		for height := uint64(1); height <= uint64(n.blockCount); height++ {
			n.logs[relayIndex] = append(n.logs[relayIndex], linkability.Observation{Kind: linkability.ExitSentReplies, Time: getBlockTime(height), Height: height})
		}
	}
	return nil
}

func (n *network) logRequests() {
	for _, c := range n.circuits {
		n.logs[c.Entry] = append(n.logs[c.Entry], linkability.Observation{
			Kind: linkability.EntryReceivedRequests, Time: c.time, Address: c.address, Items: []linkability.Item{{Tag: c.entryTag, Heights: c.Heights}},
		})
	}
	if n.pathLength == 3 {
		n.delayUntilBatch(func(c *circuit) int { return c.Entry })
	} else {
		n.delayUntilRelease()
	}
	for id, c := range n.circuits {
		n.logItem(c.Entry, linkability.EntrySentRequests, c.time, c.Middle, linkability.Item{CircuitID: uint64(id), Tag: c.entryTag})
		n.crossLink(c, c.Entry, c.Middle)
		n.logItem(c.Middle, linkability.MiddleReceivedRequests, c.time, c.Entry, linkability.Item{Tag: c.entryTag, InnerTag: c.exitTag})
	}
	if n.pathLength == 3 {
		n.delayUntilRelease()
	}
	for id, c := range n.circuits {
		n.crossLink(c, c.Middle, c.Exit)
		n.logItem(c.Exit, linkability.ExitReceivedRequests, c.time, c.Middle,
			linkability.Item{CircuitID: uint64(id), Tag: c.exitTag, Heights: c.Heights, Class: c.Class, Seeds: c.openedSeeds})
	}
}

func (n *network) logItem(relayIndex int, kind linkability.ObservationKind, time history.Time, peerIndex int, item linkability.Item) {
	n.logs[relayIndex] = append(n.logs[relayIndex], linkability.Observation{Kind: kind, Time: time, PeerIndex: peerIndex, Items: []linkability.Item{item}})
}

// delayUntilRelease applies the policy of the relay before the exit: renewals leave together, other requests in the next batch.
func (n *network) delayUntilRelease() {
	for _, c := range n.circuits {
		c.time = max(c.time, getBlockTime(max(c.Heights.First, 2)-2).Add(renewalReleaseDelay))
	}
	n.delayUntilBatch(func(c *circuit) int { return c.Middle })
}

// delayUntilBatch advances each circuit to the end of its batch at the relay that getRelayIndex selects.
func (n *network) delayUntilBatch(getRelayIndex func(*circuit) int) {
	batchEnds := make([]history.Time, n.relayCount)
	for _, c := range slices.SortedFunc(slices.Values(n.circuits), func(a, b *circuit) int { return cmp.Compare(a.time, b.time) }) {
		batchEnd := &batchEnds[getRelayIndex(c)]
		if c.time > *batchEnd {
			*batchEnd = c.time.Add(batchDelay)
		}
		c.time = *batchEnd
	}
}

func (n *network) crossLink(c *circuit, senderIndex, receiverIndex int) {
	link := [2]int{min(senderIndex, receiverIndex), max(senderIndex, receiverIndex)}
	if senderIndex != receiverIndex && n.linkDelays[link] == 0 {
		n.linkDelays[link] = minLinkDelay + time.Duration(n.random.Int64N(int64(maxLinkDelay-minLinkDelay)))
	}
	c.time = c.time.Add(n.linkDelays[link])
}

func (n *network) measureLinkability() ([]history.Linkability, error) {
	return linkability.Analyze(linkability.Recording{
		RelayCount: n.relayCount, Connections: n.connections, DeriveSeed: deriveSeed, TrialSeed: n.seed,
		ReadLog: func(relayIndex int, visit func(linkability.Observation)) error {
			slices.SortStableFunc(n.logs[relayIndex], func(a, b linkability.Observation) int { return cmp.Compare(a.Time, b.Time) })
			for _, observed := range n.logs[relayIndex] {
				visit(observed)
			}
			return nil
		},
	})
}
