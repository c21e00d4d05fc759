package term

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	linkCheckInterval = 250 * time.Millisecond
	// A turn lasts for turnDuration, and the pause before the next one for one to three times as long.
	turnDuration = 4 * time.Second
)

// Run decides whether this process keeps its links from another one with the same key, until ctx ends.
//
// A server links to one such process at a time, so only a process whose predecessor has stalled or yields can claim a term.
// The holder of a term keeps its links while they are a witness quorum. Any other process keeps them only during its turns,
// which it begins by dialing every server. The pauses are random, so one of several processes soon has a turn alone.
func (c *Candidate) Run(ctx context.Context) error {
	network, mesh := c.runtime.Network, c.runtime.Mesh
	turnEnd := time.Now().Add(turnDuration)
	nextTurn := turnEnd.Add(drawPause())
	for timing.Sleep(ctx, linkCheckInterval) {
		if _, isHeld := c.getHeldAllocation(); c.isElecting.Load() || isHeld && network.HasWitnessQuorum(mesh.IsConnected) {
			turnEnd = time.Now().Add(2 * linkCheckInterval)
			nextTurn = turnEnd.Add(drawPause())
		} else if time.Now().After(nextTurn) {
			turnEnd = time.Now().Add(turnDuration)
			nextTurn = turnEnd.Add(drawPause())
			for _, server := range network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
				mesh.Redial(server)
			}
		}
		mesh.SetYielding(time.Now().After(turnEnd))
	}
	return nil
}

func drawPause() time.Duration { return turnDuration + rand.N(2*turnDuration) }
