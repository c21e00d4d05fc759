package circuits

import "github.com/baltra/dasnet/internal/sampler/failover"

func (t *Table) getPathWeight(c *circuit) float64 {
	return t.failover.GetWeight(c.Middle) * t.failover.GetWeight(c.Exit)
}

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

// drainSlowCircuits moves each path with the probability by which its weight has fallen, so old paths follow the weights as new ones do.
// A circuit still serves the blocks that exist, so the move delays none and requests no samples twice.
func (t *Table) drainSlowCircuits() {
	head := t.blocks.Head()
	for _, c := range t.circuits {
		weight := t.getPathWeight(c)
		if weight >= c.weight || c.isDraining || c.Heights.Last <= head || !t.HasSpareBudget() {
			continue
		}
		if c.isDraining, c.weight = t.Random.Float64()*c.weight >= weight, weight; c.isDraining {
			t.Logger.Debug("circuit drained")
			c.abandonedMask |= ^(c.getHeightBit(max(head+1, c.Heights.First)) - 1)
		}
	}
	t.closeCircuits(func(c *circuit) bool { return c.isDraining && !t.isAwaited(c) })
}
