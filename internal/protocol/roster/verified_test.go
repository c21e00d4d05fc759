package roster_test

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestParseVerifiedNetworkYieldsTheSameKeys(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	encoded := encodeNetwork(t, network)
	parsed, err := roster.ParseVerifiedNetwork(encoded)
	requireSuccess(t, err)
	if !bytes.Equal(encodeNetwork(t, parsed), encoded) {
		t.Error("the parsed network has another encoding")
	}
	certificate := headertest.Certify(t, network, keys, header.Hash{1})
	requireSuccess(t, certificate.Verify(parsed, header.Hash{1}))
	expectErrorText(t, certificate.Verify(parsed, header.Hash{2}), "invalid")
}
