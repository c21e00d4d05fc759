package circuits

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/failover"
)

// closeLostCircuits closes those whose exit has gone down. Each middle's status would come at another time, and cause another round of writes.
func (t *Table) closeLostCircuits() {
	t.closeCircuits(func(c *circuit) bool {
		isLost := !c.hadDownExit && t.failover.IsDown(c.Exit) && !t.failover.AreHintsDoubted()
		if isLost {
			t.Logger.Debug("circuit lost", "reason", "its exit is down")
			t.recordLoss()
			t.failover.ChargeEntry(failover.LostCircuitCost)
		}
		return isLost
	})
}

func (t *Table) hasZeroWeight(c *circuit) bool {
	return t.failover.GetWeight(c.Middle) == 0 || t.failover.GetWeight(c.Exit) == 0
}

// drainCircuits moves the heights above the head off the relays that have lost their weight. The old circuit still serves the blocks that exist,
// so no samples are requested twice. The entry pays as for a lost circuit, because either hint shows it whether the exit is among some relays.
func (t *Table) drainCircuits() {
	head := t.blocks.Head()
	for _, c := range t.circuits {
		if !c.isDraining && !c.hadZeroWeight && c.Heights.Last > head && t.hasZeroWeight(c) && t.HasSpareBudget() {
			t.Logger.Debug("circuit drained")
			c.isDraining, c.abandonedMask = true, c.abandonedMask|^(c.getHeightBit(max(head+1, c.Heights.First))-1)
			t.failover.ChargeEntry(failover.LostCircuitCost)
		}
	}
	// The entry writes a block's replies only once every open circuit has one, so these closes cannot wait for another write.
	t.circuits = slices.DeleteFunc(t.circuits, func(c *circuit) bool {
		isDrained := c.isDraining && !t.isAwaited(c)
		if isDrained {
			t.connections.SendMessage(t.connections.Entry(), &lightproto.Close{CircuitID: c.id})
		}
		return isDrained
	})
}
