package recovery

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestCertifiedOffersDoNotCountTowardsTheQueueLimit(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	runtime := servicetest.NewRuntime(t, transporttest.NewHub(network), network, keys[roster.NodeID{Role: roster.RoleStorage}], t.TempDir())
	shards, err := shardstore.Open(t.TempDir(), shardstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	replica, err := dispersal.NewReplica(runtime, shards, dispersal.Events{})
	if err != nil {
		t.Fatal(err)
	}
	defer replica.Close()
	const offerCount = 3
	recoverer := NewRecoverer(runtime, replica)
	for index := range uint64(offerCount + maxJobCount + 1) {
		lost := header.Header{Height: 1 + index, Commitment: square.Commitment{BlockLength: 1, IsVersion1: true}}
		if index < offerCount {
			lost = header.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}], lost.Height, lost.Commitment)
			if err := replica.OfferCertifiedHeader(lost, headertest.CertifyJoint(t, network, keys, lost.Hash())); err != nil {
				t.Fatal(err)
			}
		}
		recoverer.StartRecovery(ledger.Record{Header: lost})
	}
	if count := recoverer.countJobs(); count != offerCount+maxJobCount {
		t.Errorf("the queue has %d jobs, expected %d", count, offerCount+maxJobCount)
	}
}
