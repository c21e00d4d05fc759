package sampler

import "testing"

func TestFailedCircuitDoesNotMakeContactsExits(t *testing.T) {
	for name, relayCount := range map[string]int{"6 relays": 6, "14 relays": 14} {
		t.Run(name, func(t *testing.T) {
			runWithSeeds(t, 2, nil, func(t *testing.T, seed byte) {
				s := newSteadySimulation(t, relayCount, seed)
				failed, openedCount := s.findCovering(0, s.getNextHeight()).Path, len(s.opened)
				s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.Path == failed })
				s.publishBlocks(1)
				s.serveSamples = serveHonestly
				s.publishBlocks(40)
				s.requireAvailableThrough(53)
				if len(s.listOpened(0, 13)) < 2 {
					t.Fatal("no circuit has failed")
				}
				for _, c := range s.opened[openedCount:] {
					if s.connections.Find(c.Exit) != nil {
						t.Fatalf("the exit of path %+v is a contact", c.Path)
					}
				}
			})
		})
	}
}
