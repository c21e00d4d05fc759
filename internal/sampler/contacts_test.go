package sampler

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

// entryStore holds only the value of entryKey.
type entryStore []byte

func (entryStore) List() ([]string, error) { return nil, nil }

func (s entryStore) Get(key string) ([]byte, error) {
	return map[string][]byte{entryKey: s}[key], nil
}

func newUnconnectedSampler(t *testing.T, network *roster.Network, secret Secret, store entryStore) *Sampler {
	t.Helper()
	s, err := New(Config{
		Network: network, Secret: secret, Store: store, Retention: time.Hour,
		WallClock: time.Now, Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	s.now = time.Now()
	return s
}

// connectAfterFailures fails failureCount dials and greets the next. It returns every dialed relay and the output of the adoption.
func connectAfterFailures(s *Sampler, failureCount int) (dialed []int, adoption Output) {
	for s.primary == nil {
		for _, relayIndex := range s.Advance(s.now.Add(100 * time.Millisecond)).Dials {
			if dialed = append(dialed, relayIndex); len(dialed) == failureCount+1 {
				s.HandleData(s.now, relayIndex, lightproto.Append(nil, &lightproto.Hello{Time: time.Now()}))
			} else {
				s.HandleDisconnect(s.now, relayIndex)
			}
		}
	}
	return dialed, s.Advance(s.now)
}

func TestCircuitsAvoidPastAndNextEntries(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 20)
	for secretByte := range byte(8) {
		s := newUnconnectedSampler(t, network, Secret{secretByte}, nil)
		first, _ := connectAfterFailures(s, 0)
		s.HandleDisconnect(s.now, s.primary.relayIndex)
		second, _ := connectAfterFailures(s, 1)
		var used []int
		for _, c := range s.circuits {
			used = append(used, c.Middle, c.Exit)
		}
		if len(used) < 2*square.ShardCount {
			t.Fatalf("%d circuits, expected one for each shard", len(used)/2)
		}
		s.HandleDisconnect(s.now, s.primary.relayIndex)
		third, _ := connectAfterFailures(s, 0)
		for _, relayIndex := range slices.Concat(first, second, third[:1]) {
			if slices.Contains(used, relayIndex) {
				t.Errorf("secret %d: dialed relay %d is a middle or an exit", secretByte, relayIndex)
			}
		}
	}
}

func TestRestartReturnsToLastEntry(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 20)
	s := newUnconnectedSampler(t, network, Secret{}, nil)
	_, adoption := connectAfterFailures(s, 2)
	stored := adoption.Writes[slices.IndexFunc(adoption.Writes, func(write Write) bool { return write.Key == entryKey })].Value
	for expected, value := range map[int][]byte{s.primary.relayIndex: stored, s.entryOrder[0]: stored[:2]} {
		if dialed, _ := connectAfterFailures(newUnconnectedSampler(t, network, Secret{}, value), 0); dialed[0] != expected {
			t.Errorf("stored value %x: dialed relay %d, expected %d", value, dialed[0], expected)
		}
	}
}

func TestDialsAvoidTheExitsOfUnconfirmedCircuits(t *testing.T) {
	for _, relayCount := range []int{6, 9, 20, 64} {
		network, _ := rostertest.NewNetwork(t, 6, relayCount)
		for _, failureCount := range []int{0, 3, relayCount + 5} {
			s := newUnconnectedSampler(t, network, Secret{}, nil)
			connectAfterFailures(s, failureCount)
			s.primary.trustedUntil = s.now
			dialed := map[int]bool{}
			for range 1200 {
				s.HandleData(s.now, s.primary.relayIndex, lightproto.Append(nil, &lightproto.Beacons{}))
				for _, relayIndex := range s.Advance(s.now.Add(2 * pollInterval)).Dials {
					dialed[relayIndex] = true
					s.HandleDisconnect(s.now, relayIndex)
				}
			}
			// Where spans overlap, the rule of distinct exits can force a renewal onto a contact.
			exposed := slices.DeleteFunc(slices.Collect(maps.Values(s.circuits)), func(c *circuit) bool { return !dialed[c.Exit] })
			if len(exposed) >= subscriptionLookahead {
				t.Errorf("%d relays, %d failures: dialed the exits of %d circuits", relayCount, failureCount, len(exposed))
			}
			if len(s.circuits) == 0 || len(dialed) < lightproto.GetFaultLimit(relayCount) {
				t.Errorf("%d circuits and %d of %d relays dialed, expected circuits and a third", len(s.circuits), len(dialed), relayCount)
			}
		}
	}
}

func TestUnansweredDialsAreBoundedAndOutliveTheAdoption(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 20)
	s := newUnconnectedSampler(t, network, Secret{}, nil)
	var dialed []int
	s.trustedUntil = s.now
	for range 40 {
		dialed = append(dialed, s.Advance(s.now.Add(pollInterval)).Dials...)
	}
	s.HandleData(s.now, dialed[0], lightproto.Append(nil, &lightproto.Hello{Time: time.Now()}))
	if closed := s.Advance(s.now).Disconnects; len(dialed) != 10 || len(closed) != 0 {
		t.Fatalf("%d dials and %d disconnections, expected 10 and 0", len(dialed), len(closed))
	}
	if closed := s.Advance(s.now.Add(2 * recentExitAge)).Disconnects; len(closed) != 9 {
		t.Errorf("%d later disconnections, expected 9", len(closed))
	}
}

func TestEntryCannotRecognizeARestartedNodeByItsWitnesses(t *testing.T) {
	s := newSimulation(t, 64)
	previous := s.primary.witnesses
	s.advanceClock(time.Second)
	if s.restartNode(); slices.Equal(s.primary.witnesses, previous) {
		t.Errorf("both connections name the witnesses %v", previous)
	}
}
