package linkability

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/chainsync"
)

// IsRecorded reports whether timeline has recording relays, and so needs Measure.
func IsRecorded(timeline *scenario.Timeline) bool {
	return slices.ContainsFunc(timeline.Groups, func(group scenario.Group) bool { return group.Behavior == Behavior })
}

// Measure downloads the log of every relay, all of which must be running and
// recording, and returns the guessers' results for each epoch. connections must cover all hosts.
// It calls onDownloaded once it no longer needs the relays.
func Measure(
	ctx context.Context, run *plan.Plan, connections []scenario.Connection, onDownloaded func(),
) ([]history.Linkability, error) {
	chain, err := epoch.LoadChain(run.GetNetworkPath())
	if err == nil && len(run.Timeline.Transitions) > 0 {
		chain, err = chainsync.Fetch(ctx, nil, chain)
	}
	if err != nil {
		return nil, err
	}
	var results []history.Linkability
	for _, network := range chain.Networks() {
		recording, views, err := downloadEpoch(ctx, run, network, connections)
		if err != nil {
			return nil, err
		}
		if network == chain.Latest() {
			onDownloaded()
		}
		added, err := analyzeViews(views, recording)
		if err != nil {
			return nil, err
		}
		for _, result := range added {
			if network != chain.Root() { // The checker would pool equal names, and so hide an advantage in one epoch.
				result.Coalition += fmt.Sprintf(", epoch %d", network.Epoch)
			}
			results = append(results, result)
		}
	}
	return results, nil
}

func downloadEpoch(ctx context.Context, run *plan.Plan, network *roster.Network, connections []scenario.Connection) (Recording, []*view, error) {
	timeline := run.Timeline.ViewEpoch(network.Epoch)
	reader := transport.NewReader(network, nil)
	defer reader.Close()
	recording := Recording{
		RelayCount: len(network.Relays), FirstHeight: network.FirstHeight, Connections: connections, TrialSeed: run.Timeline.Seed,
		ReadLog: func(relayIndex int, visit func(Observation)) error {
			return downloadLog(ctx, reader, relayIndex, visit)
		},
		DeriveSeed: func(node history.LightID, class onion.Class, height uint64) onion.Seed {
			secret := sampler.Secret(run.DeriveLightSecret(node))
			return secret.DeriveSeed(class, height)
		},
	}
	for relayIndex := range network.Relays {
		groups := timeline.ListGroups(scenario.Node{Role: scenario.RoleRelay, Index: relayIndex})
		if slices.ContainsFunc(groups, func(group scenario.Group) bool { return group.Collude }) {
			recording.ColluderIndices = append(recording.ColluderIndices, relayIndex)
		}
	}
	views, err := buildViews(recording)
	return recording, views, err
}

// Recording is the logs of a finished run, and its ground truth.
type Recording struct {
	RelayCount int
	// FirstHeight is that of the epoch, or 0.
	FirstHeight uint64
	// ColluderIndices lists the relays that attacked during the run. If there are any, they are the only coalition.
	ColluderIndices []int
	// ReadLog calls visit for each observation of a relay, in time order. It is called concurrently.
	ReadLog     func(relayIndex int, visit func(Observation)) error
	Connections []scenario.Connection
	// DeriveSeed returns the seed with which a light node asks for a class of height. Only the scorer calls it.
	DeriveSeed func(node history.LightID, class onion.Class, height uint64) onion.Seed
	// TrialSeed determines which cells the guesser is asked about.
	TrialSeed uint64
}

// Analyze runs the guesser of each coalition against recording.
func Analyze(recording Recording) ([]history.Linkability, error) {
	views, err := buildViews(recording)
	if err != nil {
		return nil, err
	}
	return analyzeViews(views, recording)
}

func buildViews(recording Recording) ([]*view, error) {
	views, identify := make([]*view, recording.RelayCount), newAddressIndex(recording.Connections).identifyNode
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for relayIndex := range views {
		group.Go(func() error {
			builder := newViewBuilder(relayIndex, identify)
			views[relayIndex] = builder.view
			return recording.ReadLog(relayIndex, builder.addObservation)
		})
	}
	return views, group.Wait()
}

func analyzeViews(views []*view, recording Recording) ([]history.Linkability, error) {
	known, err := newTruth(views, recording)
	if err != nil {
		return nil, err
	}
	return runExperiments(known, listExperiments(known, recording.ColluderIndices), max(recording.FirstHeight, 1), recording.TrialSeed), nil
}

// addressIndex lists the connections from each socket address.
type addressIndex map[string][]scenario.Connection

func newAddressIndex(connections []scenario.Connection) addressIndex {
	index := addressIndex{}
	for _, connection := range connections {
		index[connection.LocalAddress] = append(index[connection.LocalAddress], connection)
	}
	return index
}

// identifyNode selects the connection that is nearest in time, because nodes on one host reuse ports.
func (index addressIndex) identifyNode(address string, time history.Time) (nodeID, bool) {
	if len(index[address]) == 0 {
		return 0, false
	}
	return slices.MinFunc(index[address], func(a, b scenario.Connection) int {
		return cmp.Compare(a.Time.Sub(time).Abs(), b.Time.Sub(time).Abs())
	}).Light, true
}
