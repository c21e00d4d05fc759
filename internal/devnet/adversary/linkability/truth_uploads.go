package linkability

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// recoveryTruth is who uploaded the cells of one block.
type recoveryTruth struct {
	// holders defines chance for the uploaded cells.
	holders  anonymitySet
	arrivals map[ownedShard][]*arrival
}

// traceRecoveries attributes each released cell to its uploader, from the logs of all relays.
func traceRecoveries(views []*view) map[uint64]recoveryTruth {
	var released []*arrival
	departureTimes := map[*arrival]history.Time{}
	for _, exit := range views {
		for _, seen := range exit.recoveries {
			for cellTag, arrivals := range seen.arrivals {
				found, departureTime := findRelease(views, arrivals[0], cellTag)
				for _, arrived := range arrivals {
					if arrived.releasedCell = found; found.release != nil {
						released, departureTimes[arrived] = append(released, arrived), departureTime
					}
				}
			}
		}
	}
	slices.SortFunc(released, func(a, b *arrival) int { return cmp.Compare(a.time, b.time) })
	recoveries, everyone := map[uint64]recoveryTruth{}, coalition{views: views}
	for _, arrived := range released {
		height := arrived.release.height
		if recoveries[height].arrivals == nil {
			recoveries[height] = recoveryTruth{listHolders(views, arrived), map[ownedShard][]*arrival{}}
		}
		node, found := everyone.traceUpload(arrived)
		arrivals, key := recoveries[height].arrivals, ownedShard{node, arrived.shardIndex}
		// A first arrival after the departure is of a cell that another node uploaded too.
		if found && (arrived.time <= departureTimes[arrived] || arrivals[key] != nil) {
			arrivals[key] = append(arrivals[key], arrived)
		}
	}
	return recoveries
}

// findRelease follows a cell from the exit of arrived to the storage nodes, and also returns when it left that exit.
func findRelease(views []*view, arrived *arrival, cellTag Tag) (releasedCell, history.Time) {
	departures := views[arrived.exitIndex].recoveries[arrived.block].departures[cellTag]
	if len(departures) == 0 {
		departures = []departure{{relayIndex: arrived.exitIndex}}
	}
	for _, sent := range departures {
		if seen := views[sent.relayIndex].recoveries[arrived.block]; seen != nil && seen.released[cellTag].release != nil {
			return seen.released[cellTag], cmp.Or(sent.time, seen.released[cellTag].release.time)
		}
	}
	return releasedCell{}, 0
}

// listHolders returns the nodes that answered the call, and those that were online both before the block and
// at any time after its first upload. A release that does not wait for the latter thus counts as an advantage.
func listHolders(views []*view, first *arrival) anonymitySet {
	var holders, laterNodes []nodeID
	isCurrent := func(client *session) bool { return client.end > first.time }
	hasSampled := map[nodeID]bool{}
	for _, entry := range views {
		if seen := entry.recoveries[first.block]; seen != nil {
			holders = append(holders, seen.firstAnswers.nodes...)
		}
		for _, client := range entry.sessions {
			if client.isSubscription && client.startHead < first.release.height {
				hasSampled[client.node] = true
			}
			if isCurrent(client) {
				laterNodes = append(laterNodes, client.node)
			}
		}
	}
	holders = append(holders, slices.DeleteFunc(laterNodes, func(node nodeID) bool { return !hasSampled[node] })...)
	slices.Sort(holders)
	return anonymitySet{slices.Compact(holders), isCurrent}
}

// listUploadPopulation returns the cells of one block's trials, grouped by owner. previous holds the uploaded cells of the block before.
func (e *experiment) listUploadPopulation(previous, uploaded []sample) []sample {
	if !e.isAcrossBlocks {
		return uploaded
	}
	if len(previous) == 0 {
		return nil
	}
	return slices.SortedStableFunc(slices.Values(slices.Concat(previous, uploaded)), func(a, b sample) int { return cmp.Compare(a.owner, b.owner) })
}
