package roster_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected it to contain %q", err, expected)
	}
}

func encodeNetwork(t testing.TB, network *roster.Network) []byte {
	t.Helper()
	encoded, err := network.Encode()
	requireSuccess(t, err)
	return encoded
}

func TestNetworkFileRoundTripsWhenSavedOnWindows(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 7, 6)
	encoded := encodeNetwork(t, network)
	parsed, err := roster.ParseNetwork([]byte("\uFEFF" + strings.ReplaceAll(string(encoded), "\n", "\r\n")))
	requireSuccess(t, err)
	if !bytes.Equal(encodeNetwork(t, parsed), encoded) {
		t.Error("the parsed network encodes differently")
	}
	if parsed.Quorum() != 4 || parsed.RelayQuorum() != 3 {
		t.Errorf("Quorum is %d and RelayQuorum %d, expected 4 and 3", parsed.Quorum(), parsed.RelayQuorum())
	}
}

func TestMalformedNetworkFileErrorNamesCause(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	encoded, first, second := string(encodeNetwork(t, network)), network.Storage[0], network.Storage[1]
	relay := network.Relays[2]
	relayKey, relayProof := hex.EncodeToString(relay.BLSKey.Bytes()), hex.EncodeToString(relay.BLSKey.ProofBytes())
	for _, edit := range []struct{ old, replacement, expected string }{
		{"version = 4", "", `missing "version = 6"`},
		{"version = 4", "version = 7\nnew_key = 1", "unsupported version 7"},
		{"version = 4", "version = 1", "unsupported version 1, expected 3 to 6"},
		{"version = 4", strings.Repeat(" ", 64<<20), "exceeds the limit"},
		{"retention =", "retension =", `unknown key "retension"`},
		{"'7d'", "'0s'", "retention 0s is below"},
		{"'7d'", "7", `invalid duration "7"`},
		{"'32MiB'", "-1", `invalid size "-1"`},
		{"'32MiB'", "'33MiB'", "max_block_size 33MiB out of range"},
		{"'test'", "'<b>'", "invalid name"},
		{"id = '", "id = '00", "id has 33 bytes"},
		{"id = '", "id = 'x", "hexadecimal"},
		{"[[storage]]", "[[relay]]", "5 storage nodes"},
		{"[producer]", "[[relay]]", "0 producers"},
		{first.Address, "host", "expected host:port"},
		{first.Address, "0.0.0.0:1", "listen address"},
		{first.Address, "host:65536", `port "65536" out of range`},
		{first.Address, "1.2.3:1", "neither an IP address nor a DNS name"},
		{second.Address, "[::ffff:" + strings.Replace(first.Address, ":", "]:", 1), "address duplicates the address of storage-0"},
		{"ws://", "http://", "relay-0: invalid light_url"},
		{"link_key", "# link_key", "link_key is required"},
		{hex.EncodeToString(second.IdentityKey), hex.EncodeToString(first.IdentityKey), "identity_key duplicates"},
		{hex.EncodeToString(second.BLSKey.ProofBytes()), hex.EncodeToString(first.BLSKey.ProofBytes()), "invalid proof of possession for key 1"},
		{"version = 4", "version = 3", `relay-0: bls_key requires "version = 4"`},
		{relayProof, hex.EncodeToString(first.BLSKey.ProofBytes()), "relay-2 (127.3.0.3:1): bls_proof: invalid proof"},
		{relayKey, hex.EncodeToString(first.BLSKey.Bytes()), "bls_key duplicates the bls_key of storage-0"},
		{"bls_key = '" + relayKey + "'\nbls_proof", "#", "relay-2: bls_key is required"},
		{hex.EncodeToString(relay.OnionKey.Bytes()), strings.Repeat("00", 32), "relay-2: onion_key"},
		{"'250ms'", "'0s'", "min_block_interval 0s is below"},
		{"'128MiB'", "0", "max_bytes_per_second 0B is below"},
		{"burst_block_count = 32", "burst_block_count = 0", "burst_block_count 0 out of range"},
		{"'1GiB'", "'31MiB'", "burst_size 31MiB out of range"},
	} {
		_, err := roster.ParseNetwork([]byte(strings.Replace(encoded, edit.old, edit.replacement, 1)))
		expectErrorText(t, err, edit.expected)
	}
}

func TestKeyFileIdentifiesItsNodeAndStaysPrivate(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	for _, id := range []roster.NodeID{{Role: roster.RoleProducer}, {Role: roster.RoleStorage, Index: 3}, {Role: roster.RoleRelay, Index: 5}} {
		path := filepath.Join(t.TempDir(), "node.key")
		requireSuccess(t, keys[id].Save(path))
		foreign, err := roster.GenerateKey(id.Role)
		requireSuccess(t, err)
		if err := foreign.Save(path); !errors.Is(err, fs.ErrExist) {
			t.Errorf("second Save returned %v, expected %v", err, fs.ErrExist)
		}
		loaded, err := roster.LoadKey(path)
		requireSuccess(t, err)
		if identified, err := network.IdentifyKey(loaded); err != nil || identified != id {
			t.Errorf("key belongs to %s (error %v), expected %s", identified, err, id)
		}
		_, err = roster.LoadMember(path)
		expectErrorText(t, err, "it is a private key file")
		requireSuccess(t, os.Chmod(path, 0o640))
		_, err = roster.LoadKey(path)
		expectErrorText(t, err, "chmod 600")
	}
}

func TestIdentifyKeyRefusesWrongKey(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	for _, role := range []roster.Role{roster.RoleStorage, roster.RoleRelay} {
		key, err := roster.GenerateKey(role)
		requireSuccess(t, err)
		_, err = network.IdentifyKey(key)
		expectErrorText(t, err, "is not in network")
		key.Identity = keys[roster.NodeID{Role: role}].Identity
		_, err = network.IdentifyKey(key)
		expectErrorText(t, err, "does not match the public keys")
	}
}

func TestMemberFilesAssembleTheSameNetwork(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	directory := t.TempDir()
	_, err := roster.LoadMembers([]string{directory})
	expectErrorText(t, err, "contains no *.pub files")
	for _, id := range network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		member, _ := network.GetMember(id)
		encoded, err := member.Encode()
		requireSuccess(t, errors.Join(err, os.WriteFile(filepath.Join(directory, id.String()+".pub"), encoded, 0o644)))
	}
	members, err := roster.LoadMembers([]string{directory})
	requireSuccess(t, err)
	assembled, err := roster.NewNetwork(roster.Parameters{Name: network.Name}.WithVersion3Limits(), members)
	requireSuccess(t, err)
	if !bytes.Equal(encodeNetwork(t, assembled), encodeNetwork(t, network)) {
		t.Error("the assembled network differs from the original")
	}
}

func FuzzParsedNetworkEncodesToValidFile(f *testing.F) {
	network, _ := rostertest.NewNetwork(f, 6, 6)
	f.Add(encodeNetwork(f, network))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := roster.ParseNetwork(data); err == nil {
			_, err := roster.ParseNetwork(encodeNetwork(t, parsed))
			requireSuccess(t, err)
		}
	})
}

func BenchmarkParseNetwork(b *testing.B) {
	network, _ := rostertest.NewNetwork(b, 200, 64)
	encoded := encodeNetwork(b, network)
	b.ResetTimer()
	for range b.N {
		_, err := roster.ParseNetwork(encoded)
		requireSuccess(b, err)
	}
}
