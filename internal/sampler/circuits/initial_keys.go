package circuits

import "time"

// maxInitialKeyDelay bounds the wait for all standbys, in which a recovery call can arrive. Nodes that
// start together get their last standbys together, and their keys would then delay the first blocks.
const maxInitialKeyDelay = 5 * time.Second

// AddInitialSpareKeys follows each Status while the node joins a network without any block, whose relays are idle.
func (t *Table) AddInitialSpareKeys() {
	if !t.connections.IsBootstrapping() || t.IsSubscribed() && t.HasPassed(t.circuits[0].openedAt.Add(maxInitialKeyDelay)) {
		t.AddAllSpareKeys()
	}
}
