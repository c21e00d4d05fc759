package follower

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler"
)

// BenchmarkFollowLink is a node's work for a link that replaces a quarter of 200 storage nodes and 128 relays.
func BenchmarkFollowLink(b *testing.B) {
	fixture := epochtest.New(b, 200, 128)
	root := fixture.Chain.Root()
	link := fixture.Advance(b, epochtest.Edit{Replace: append(root.ListNodes(roster.RoleStorage)[:50], root.ListNodes(roster.RoleRelay)[:32]...)}, 100)
	summary, encoded := link.Summary(), link.Encode()
	for b.Loop() {
		b.StopTimer()
		f, err := New(Config{TrustPeriod: time.Hour, Config: sampler.Config{
			Network: root, Store: emptyStore{}, WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
			Retention: time.Hour, Random: rand.New(rand.NewPCG(1, 1)),
		}})
		if err != nil {
			b.Fatal(err)
		}
		b.StartTimer()
		if err = f.handleSummary(f.getLatest(), 0, summary); err == nil {
			err = f.HandleLink(time.Now(), encoded)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

type emptyStore struct{}

func (emptyStore) Get(string) ([]byte, error) { return nil, nil }
func (emptyStore) List() ([]string, error)    { return nil, nil }
