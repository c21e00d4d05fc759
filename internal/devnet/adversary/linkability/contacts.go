package linkability

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// action is something that a light node does on a connection, where the relay sees its address.
type action uint8

const (
	actionConnect action = iota
	actionDisconnect
	actionSubscribe
	actionCancel
	actionPoll
	actionMonitor
	actionCount
)

type actionEvent struct {
	time history.Time
	node nodeID
}

// contactIndex holds what light nodes did on their connections to some relays, as clients or as standbys.
type contactIndex struct {
	actions [actionCount]timeline
	// departures lists nodes by the first height that they missed after a disconnection, or that their reported head lacks.
	departures map[uint64][]nodeID
	// connectionsByGroup lists connections by the group of their startHead.
	connectionsByGroup map[uint64][]*session
}

func indexContacts(views []*view) *contactIndex {
	index := &contactIndex{departures: map[uint64][]nodeID{}, connectionsByGroup: map[uint64][]*session{}}
	for kind := range actionCount {
		events := slices.Concat(mapSlice(views, func(relay *view) []actionEvent { return relay.actions[kind] })...)
		slices.SortStableFunc(events, func(a, b actionEvent) int { return cmp.Compare(a.time, b.time) })
		for _, event := range events {
			index.actions[kind].add(event.time, event.node)
		}
	}
	for _, relay := range views {
		for height, nodes := range relay.backlogs {
			index.departures[height] = append(index.departures[height], nodes...)
		}
		for _, connection := range relay.sessions {
			if connection.isSubscription {
				continue
			}
			missedHeight := connection.endHead + 1
			index.departures[missedHeight] = append(index.departures[missedHeight], connection.node)
			group := connection.startHead / onion.GroupLength
			index.connectionsByGroup[group] = append(index.connectionsByGroup[group], connection)
		}
	}
	for height, nodes := range index.departures {
		index.departures[height] = sortDistinct(nodes)
	}
	return index
}

// indexClientsByEntry returns, for each relay, the sorted nodes that named it as their entry to one of views.
func indexClientsByEntry(views []*view) map[int][]nodeID {
	index := map[int][]nodeID{}
	for _, standby := range views {
		for entryIndex, nodes := range standby.clientsByEntry {
			index[entryIndex] = append(index[entryIndex], nodes...)
		}
	}
	for entryIndex, nodes := range index {
		index[entryIndex] = sortDistinct(nodes)
	}
	return index
}

// sortDistinct modifies nodes.
func sortDistinct(nodes []nodeID) []nodeID {
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// sessionIndex holds each node's sessions with some relays.
type sessionIndex map[nodeID][]*session

func indexSessions(views []*view) sessionIndex {
	index := sessionIndex{}
	for _, relay := range views {
		for _, client := range relay.sessions {
			index[client.node] = append(index[client.node], client)
		}
	}
	return index
}

// isSubscribed reports whether one of the relays was the entry of node at time.
func (index sessionIndex) isSubscribed(node nodeID, time history.Time) bool {
	return slices.ContainsFunc(index[node], func(s *session) bool { return s.isSubscription && s.overlaps(time, time) })
}

// isContactOfExit reports whether node was connected to the exit of circuit within maxActionDelay of its request.
func (index sessionIndex) isContactOfExit(node nodeID, circuit *exitCircuit) bool {
	requestTime := circuit.times[eventRequest]
	start, end := requestTime.Add(-maxActionDelay), requestTime.Add(maxActionDelay)
	return slices.ContainsFunc(index[node], func(s *session) bool {
		return s.relayIndex == circuit.exitIndex && s.overlaps(start, end)
	})
}
