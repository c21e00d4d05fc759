package scenario

import "github.com/baltra/dasnet/internal/devnet/history"

// NodeState is what the events so far have done to one node.
type NodeState struct {
	Running, Paused bool
	// WritesFail outlasts a restart, as a failing disk does.
	WritesFail bool
	// RunShare is that of the ActionThrottle in force, or 0. It also outlasts a restart.
	RunShare float64
	// Generation counts how often the node's data was erased.
	Generation int
	// AddressChangeCount counts a light node's address changes. Erasing its data is one.
	AddressChangeCount int
}

// GetInitialState returns the state of node before the first event.
func (timeline *Timeline) GetInitialState(node Node) NodeState {
	return NodeState{Running: !timeline.StartsOffline(node)}
}

// Apply returns the state after event, which the caller has matched to the node.
func (state NodeState) Apply(event Event) NodeState {
	switch event.Action {
	case ActionKill, ActionLeave, ActionDestroyCopies:
		state.Running, state.Paused = false, false
	case ActionRestart:
		state.Running, state.Paused = true, false
	case ActionJoin:
		state.Running = true
	case ActionPause, ActionResume:
		state.Paused = state.Running && event.Action == ActionPause
	case ActionFailWrites, ActionRestoreWrites:
		state.WritesFail = event.Action == ActionFailWrites
	case ActionThrottle, ActionUnthrottle:
		state.RunShare = event.RunShare
	case ActionChangeAddress:
		state.AddressChangeCount++
	}
	if event.ErasesData() {
		state.Generation++
		state.AddressChangeCount++
	}
	return state
}

// StopsNode reports whether the event ends a running node, even if it then starts it again.
func (event Event) StopsNode() bool {
	return event.ErasesData() || event.Action == ActionKill || event.Action == ActionRestart
}

// ErasesData reports whether the event deletes the data of its nodes.
func (event Event) ErasesData() bool {
	return event.Action == ActionLeave || event.Action == ActionDestroyCopies || event.Disk == DiskEmpty
}

// ListEvents returns the events that the devnet executes on node.
func (timeline *Timeline) ListEvents(node Node) []Event {
	var events []Event
	for _, event := range timeline.Events {
		if !event.External && event.Nodes.Contains(node) {
			events = append(events, event)
		}
	}
	return events
}

// GetLightID returns the history ID of a light node. The ID modulo the number
// of light nodes is lightIndex.
func (timeline *Timeline) GetLightID(lightIndex, generation int) history.LightID {
	return history.LightID(lightIndex + generation*timeline.Network.LightCount)
}
