package header_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestCertificateBatchAppliesTheRulesOfEachKind(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	hash := header.Hash{1}
	storage, joint := headertest.Certify(t, network, keys, hash), headertest.CertifyJoint(t, network, keys, hash)
	vote := header.SignVote(keys[network.ListNodes(roster.RoleStorage)[0]], hash)
	for name, test := range map[string]struct {
		storage, joint header.Certificate
		isValid        bool
	}{
		"both":                    {storage, joint, true},
		"neither":                 {nil, nil, true},
		"joint as storage":        {joint, nil, false},
		"storage as joint":        {storage, storage, false},
		"too few relays":          {storage, headertest.CertifyWithRelays(t, network, keys, hash, network.RelayQuorum()-1), false},
		"too few storage signers": {append(append(header.Certificate{storage[0]}, vote[:]...), 1), nil, false},
		"other header":            {storage, headertest.CertifyJoint(t, network, keys, header.Hash{2}), false},
		"truncated":               {storage[:9], nil, false},
	} {
		batch := header.CertificateBatch{Network: network}
		batch.Add(header.Hash{3}, headertest.Certify(t, network, keys, header.Hash{3}), nil)
		if batch.Add(hash, test.storage, test.joint); batch.Verify() != test.isValid {
			t.Errorf("%s: Verify is %t", name, !test.isValid)
		}
	}
}
