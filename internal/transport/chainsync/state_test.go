package chainsync

import (
	"context"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// newStates returns the State of a root epoch, and that after linkCount links of which the last has started.
func newStates(t testing.TB, linkCount uint64) (root, latest State) {
	fixture := epochtest.New(t, 6, 6)
	root.Chain = fixture.Chain
	for index := range linkCount {
		fixture.Advance(t, epochtest.Edit{}, 10+index)
	}
	network := fixture.Chain.Latest()
	first := header.Sign(network, fixture.GetKey(network.Producers[0]), network.FirstHeight, square.Commitment{BlockLength: 1})
	return root, State{fixture.Chain, Start{first, headertest.Certify(t, network, fixture.GetKeys(network.Epoch), first.Hash())}}
}

func TestPullPagesThroughALongChain(t *testing.T) {
	root, latest := newStates(t, maxUpdateLinkCount+1)
	pulled, err := root.Pull(t.Context(), func(_ context.Context, _ transport.Kind, payload []byte, _ int) ([]byte, error) {
		return latest.ServeUpdate(payload)
	})
	if err != nil || pulled.GetProgress() != latest.GetProgress() {
		t.Errorf("progress is %v with the error %v, expected %v", pulled.GetProgress(), err, latest.GetProgress())
	}
}

func TestStartNeedsACertificateOfItsEpoch(t *testing.T) {
	root, latest := newStates(t, 1)
	_, foreign := newStates(t, 1)
	links := latest.Chain.ListLinks(0)
	for name, test := range map[string]struct {
		links []*epoch.Link
		start Start
	}{
		"unknown epoch":      {nil, latest.Start},
		"other network":      {links, foreign.Start},
		"other certificate":  {links, Start{latest.Start.Header, foreign.Start.Certificate}},
		"link of other root": {foreign.Chain.ListLinks(0), latest.Start},
	} {
		if applied, err := root.Apply(EncodeUpdate(test.links, test.start)); err == nil || applied.GetProgress().StartedEpoch != 1 {
			t.Errorf("%s: progress is %v with the error %v", name, applied.GetProgress(), err)
		}
	}
}

func FuzzApplyUpdate(f *testing.F) {
	root, latest := newStates(f, 2)
	f.Add(EncodeUpdate(latest.Chain.ListLinks(0), latest.Start))
	f.Fuzz(func(t *testing.T, update []byte) {
		if applied, _ := root.Apply(update); applied.GetProgress().Exceeds(latest.GetProgress()) {
			t.Errorf("update %x has the progress %v", update, applied.GetProgress())
		}
	})
}
