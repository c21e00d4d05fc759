package circuits

import "github.com/baltra/dasnet/internal/sampler/failover"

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
