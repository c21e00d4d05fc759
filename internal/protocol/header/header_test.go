package header_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

// fixture is a certified header of a network with 10 storage nodes, a quorum of 6.
type fixture struct {
	network     *roster.Network
	keys        map[roster.NodeID]*roster.PrivateKey
	header      header.Header
	certificate header.Certificate
}

func newFixture(t testing.TB) *fixture {
	f := new(fixture)
	f.network, f.keys = rostertest.NewNetwork(t, 10, 6)
	f.header = f.signHeader(f.network, 7, 1000)
	f.certificate = headertest.Certify(t, f.network, f.keys, f.header.Hash())
	return f
}

func (f *fixture) signHeader(network *roster.Network, height uint64, blockLength int) header.Header {
	commitment := square.Commitment{BlockLength: blockLength, RowRoot: square.Hash{1}, ColumnRoot: square.Hash{2}}
	return header.Sign(network, f.keys[roster.NodeID{Role: roster.RoleProducer}], height, commitment)
}

func TestChangedHeaderByteInvalidatesSignatureAndCertificate(t *testing.T) {
	f := newFixture(t)
	encoded := f.header.Append(nil)
	if decoded, err := header.Decode(encoded); err != nil || decoded != f.header || decoded.Verify(f.network) != nil || len(encoded) != header.MaxSize {
		t.Fatalf("valid header decoded to %+v (error %v)", decoded, err)
	}
	for offset := range encoded {
		corrupted := slices.Clone(encoded)
		corrupted[offset] ^= 1
		decoded, err := header.Decode(corrupted)
		if err != nil {
			continue
		}
		if decoded.Verify(f.network) == nil {
			t.Errorf("signature is valid with byte %d changed", offset)
		}
		if decoded.Signature == f.header.Signature && f.certificate.Verify(f.network, decoded.Hash()) == nil {
			t.Errorf("certificate is valid with header byte %d changed", offset)
		}
	}
}

func TestSignedHeaderOutsideNetworkLimitsIsRefused(t *testing.T) {
	f := newFixture(t)
	for expected, signed := range map[string]header.Header{
		"network ID":              f.signHeader(&roster.Network{Epoch: 1}, 1, 1),
		"epoch 2":                 f.signHeader(&roster.Network{ID: f.network.ID, Epoch: 2}, 1, 1),
		"height 0":                f.signHeader(f.network, 0, 1),
		"height 9007199254740992": f.signHeader(f.network, header.MaxHeight+1, 1),
		"block length 0":          f.signHeader(f.network, 1, 0),
		"block length 33554433":   f.signHeader(f.network, 1, roster.DefaultMaxBlockSize+1),
	} {
		if err := signed.Verify(f.network); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected it to contain %q", err, expected)
		}
	}
}

func TestHashTextRoundTrips(t *testing.T) {
	expected := header.Hash{0xAB, 31: 1}
	var decoded header.Hash
	if encoded, err := json.Marshal(expected); err != nil || json.Unmarshal(encoded, &decoded) != nil || decoded != expected {
		t.Errorf("JSON %s (error %v) decoded to %s, expected %s", encoded, err, decoded, expected)
	}
	for text, valid := range map[string]bool{"0x" + strings.ToUpper(expected.String()): true, "": false, "ab": false, expected.String() + "00": false} {
		if _, err := header.ParseHash(text); (err == nil) != valid {
			t.Errorf("ParseHash(%q) returned %v, expected validity %t", text, err, valid)
		}
	}
}

func TestHeightLimitGrowsWithElapsedTime(t *testing.T) {
	network := &roster.Network{MinBlockInterval: time.Second}
	for _, test := range []struct {
		head     uint64
		elapsed  time.Duration
		expected uint64
	}{{0, 0, header.MaxHeight}, {10, -time.Hour, 42}, {10, time.Minute, 102}, {header.MaxHeight - 1, 0, header.MaxHeight}, {1<<64 - 1, 0, header.MaxHeight}} {
		if limit := header.GetHeightLimit(network, test.head, test.elapsed); limit != test.expected {
			t.Errorf("limit is %d, expected %+v", limit, test)
		}
	}
}

func FuzzHeaderEncodingIsCanonical(f *testing.F) {
	f.Add(newFixture(f).header.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := header.Decode(data)
		if err == nil && (!bytes.Equal(decoded.Append(nil), data) || decoded.Commitment.Geometry().K == 0) {
			t.Errorf("header %+v has a second encoding or no geometry", decoded)
		}
	})
}
