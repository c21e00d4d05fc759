package header_test

import (
	"encoding/hex"
	"os"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire/wiretest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newVectorFixture(t *testing.T) *fixture {
	f := new(fixture)
	f.network, f.keys = rostertest.NewVectorNetwork(t)
	extended, err := square.ExtendVersion1([]byte{0})
	requireSuccess(t, err)
	f.header = header.Sign(f.network, f.keys[roster.NodeID{Role: roster.RoleProducer}], 7, extended.Commitment())
	f.certificate = headertest.Certify(t, f.network, f.keys, f.header.Hash())
	return f
}

func encodeBLSKeys(members []roster.Member) (keys []string) {
	for _, member := range members {
		keys = append(keys, hex.EncodeToString(member.BLSKey.Bytes()))
	}
	return keys
}

func TestEncodingsMatchCommittedVectors(t *testing.T) {
	f := newVectorFixture(t)
	hash := f.header.Hash()
	vote := f.signVote(0, hash)
	version2 := header.Header{
		Height: 7, Commitment: f.header.Commitment, Term: 3, PayloadFormat: header.PayloadBlobs, KeyDigest: header.HashKey("key"),
	}
	version2.Commitment.IsVersion1 = false
	version2 = version2.Sign(f.network, f.keys[roster.NodeID{Role: roster.RoleProducer}])
	wiretest.CheckVectors(t, map[string]any{
		"header_v2":                   hex.EncodeToString(version2.Append(nil)),
		"header_v2_hash":              version2.Hash(),
		"header_v2_joint_certificate": hex.EncodeToString(headertest.CertifyJoint(t, f.network, f.keys, version2.Hash())),
		"producer_key":                hex.EncodeToString(f.network.Producers[0].IdentityKey),
		"storage_keys":                encodeBLSKeys(f.network.Storage),
		"relay_keys":                  encodeBLSKeys(f.network.Relays),
		"header":                      hex.EncodeToString(f.header.Append(nil)),
		"header_hash":                 hash,
		"vote_of_node_0":              hex.EncodeToString(vote[:]),
		"certificate":                 hex.EncodeToString(f.certificate),
		"rejection_certificate":       hex.EncodeToString(headertest.Reject(t, f.network, f.keys, hash)),
		"joint_certificate":           hex.EncodeToString(headertest.CertifyJoint(t, f.network, f.keys, hash)),
	})
}

// loadVersion2Certificate returns the certificate that commit 680bb75 computed for newVectorFixture.
func loadVersion2Certificate(t testing.TB) header.Certificate {
	certificate, err := os.ReadFile("testdata/certificate-v2.bin")
	requireSuccess(t, err)
	return certificate
}

func TestVersion2CertificateVerifiesAndUpgrades(t *testing.T) {
	f := newVectorFixture(t)
	released := loadVersion2Certificate(t)
	requireSuccess(t, released.VerifyStorageOnly(f.network, f.header.Hash()))
	expectErrorText(t, released.Verify(f.network, header.Hash{}), "signature is invalid")
	if !slices.Equal(released.Upgrade(), f.certificate) {
		t.Errorf("upgraded certificate is %x, expected %x", released.Upgrade(), f.certificate)
	}
	if !released.HasSigner(3) || released.HasSigner(4) {
		t.Error("expected signers 0 to 3")
	}
}
