package roster_test

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// loadVersion3Network returns the released network file, and the relays' members as their key files now yield them.
func loadVersion3Network(t *testing.T, directory string) (network *roster.Network, relays []roster.Member) {
	network, err := roster.LoadNetwork(filepath.Join(directory, "network.toml"))
	requireSuccess(t, err)
	for _, id := range network.ListNodes(roster.RoleRelay) {
		key, err := roster.LoadKey(filepath.Join(directory, "keys", id.String()))
		requireSuccess(t, err)
		relays = append(relays, key.NewMember(network.Relays[id.Index].Address, network.Relays[id.Index].LightURL))
	}
	return network, relays
}

func TestVersion3NetworkServesEveryRoleExceptRelays(t *testing.T) {
	directory := rostertest.CopyVersion3Files(t)
	network, _ := loadVersion3Network(t, directory)
	for _, name := range []string{"producer", "storage-0", "relay-0"} {
		key, err := roster.LoadKey(filepath.Join(directory, "keys", name))
		requireSuccess(t, err)
		_, identifyErr := network.IdentifyKey(key)
		_, memberErr := roster.LoadMember(filepath.Join(directory, "keys", name+".pub"))
		if key.Role == roster.RoleRelay {
			expectErrorText(t, identifyErr, "dasnet network upgrade")
			expectErrorText(t, memberErr, "dasnet network member")
		} else {
			requireSuccess(t, identifyErr)
			requireSuccess(t, memberErr)
		}
	}
}

// A change of the derivation would invalidate the key of every upgraded relay.
// The expected value was computed with Python's hmac module.
func TestVersion2RelayKeyDerivesFixedBLSSecret(t *testing.T) {
	key, err := roster.LoadKey(filepath.Join(rostertest.CopyVersion3Files(t), "keys", "relay-0"))
	requireSuccess(t, err)
	const expected = "640e637f0f3d5b8d9fb77bae8147247f82465b08d20ef90831bd3741e8ea53f0"
	if actual := hex.EncodeToString(key.BLS.Bytes()); actual != expected {
		t.Errorf("bls_secret is %s, expected %s", actual, expected)
	}
}

type rateLimits struct {
	minBlockInterval             time.Duration
	burstBlockCount              int
	maxBytesPerSecond, burstSize int64
}

func expectRateLimits(t *testing.T, network *roster.Network, expected rateLimits) {
	t.Helper()
	actual := rateLimits{network.MinBlockInterval, network.BurstBlockCount, network.MaxBytesPerSecond, network.BurstSize}
	if actual != expected {
		t.Errorf("rate limits are %+v, expected %+v", actual, expected)
	}
}

func TestUpgradeKeepsNetworkIDAndRateLimits(t *testing.T) {
	directory := rostertest.CopyVersion3Files(t)
	_, relays := loadVersion3Network(t, directory)
	slices.Reverse(relays)
	content, err := os.ReadFile(filepath.Join(directory, "network.toml"))
	requireSuccess(t, err)
	for intervalLine, expected := range map[string]rateLimits{
		"":                          {250 * time.Millisecond, 32, 128 << 20, 1 << 30},
		"min_block_interval = '2s'": {2 * time.Second, 32, 16 << 20, 1 << 30},
	} {
		edited := strings.Replace(string(content), "min_block_interval = '250ms'", intervalLine, 1)
		released, err := roster.ParseNetwork([]byte(edited))
		requireSuccess(t, err)
		upgraded, err := released.Upgrade(relays)
		requireSuccess(t, err)
		parsed, err := roster.ParseNetwork(encodeNetwork(t, upgraded))
		requireSuccess(t, err)
		requireSuccess(t, parsed.RequireRelayKeys())
		expectRateLimits(t, parsed, expected)
		if parsed.ID != released.ID || parsed.Relays[0].Address != released.Relays[0].Address {
			t.Errorf("upgrade changed the ID to %x or the first relay to %s", parsed.ID, parsed.Relays[0].Address)
		}
	}
}

func TestUpgradeKeepsUpToAThirdOfTheRelaysAsNonVoting(t *testing.T) {
	directory := rostertest.CopyVersion3Files(t)
	network, relays := loadVersion3Network(t, directory)
	_, err := network.CreatePlaceholders(relays[:3])
	expectErrorText(t, err, "3 of 6 relays have no member file")

	placeholders, err := network.CreatePlaceholders(relays[:4])
	requireSuccess(t, err)
	upgraded, err := network.Upgrade(slices.Concat(relays[:4], placeholders))
	requireSuccess(t, err)
	parsed, err := roster.ParseNetwork(encodeNetwork(t, upgraded))
	requireSuccess(t, err)
	for _, id := range parsed.ListNodes(roster.RoleRelay) {
		key, err := roster.LoadKey(filepath.Join(directory, "keys", id.String()))
		requireSuccess(t, err)
		_, err = parsed.IdentifyKey(key)
		if isNonVoting := parsed.Relays[id.Index].NonVoting; err != nil || isNonVoting != (id.Index >= 4) {
			t.Errorf("%s: NonVoting is %t, and IdentifyKey returned %v", id, isNonVoting, err)
		}
	}
	storage := parsed.Storage[0]
	storage.NonVoting = true
	expectErrorText(t, storage.Validate(), "non_voting is not allowed for role storage")
}

func TestUpgradeRefusesInconsistentMembers(t *testing.T) {
	network, relays := loadVersion3Network(t, rostertest.CopyVersion3Files(t))
	unprovenKey, err := bls.DecodePublicKey(relays[5].BLSKey.Bytes(), relays[0].BLSKey.ProofBytes())
	requireSuccess(t, err)
	for expected, editMember := range map[string]func(*roster.Member){
		"relay-5 (127.0.0.1:17425) has no member file": func(m *roster.Member) { *m = network.Storage[0] },
		"more than one member file":                    func(m *roster.Member) { *m = relays[0] },
		"is not in network":                            func(m *roster.Member) { m.IdentityKey = make([]byte, 32) },
		`address "other.test:1"`:                       func(m *roster.Member) { m.Address = "other.test:1" },
		`light_url "ws://other.test"`:                  func(m *roster.Member) { m.LightURL = "ws://other.test" },
		"other public keys":                            func(m *roster.Member) { m.LinkKey[0]++ },
		"duplicates the bls_key of storage-2":          func(m *roster.Member) { m.BLSKey = network.Storage[2].BLSKey },
		"invalid proof of possession":                  func(m *roster.Member) { m.BLSKey = unprovenKey },
	} {
		members := slices.Clone(relays)
		editMember(&members[5])
		_, err := network.Upgrade(members)
		expectErrorText(t, err, expected)
	}
}

func TestVersion4FileDefaultsToLimitsOfReferenceLoad(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	removeLimits := strings.NewReplacer("min_block_interval", "#", "max_bytes_per_second", "#", "burst_", "#")
	parsed, err := roster.ParseNetwork([]byte(removeLimits.Replace(string(encodeNetwork(t, network)))))
	requireSuccess(t, err)
	expectRateLimits(t, parsed, rateLimits{3 * time.Second, 6, 3 << 20, 48 << 20})
}

func TestPlaceholderKeysAreReproducible(t *testing.T) {
	network, relays := loadVersion3Network(t, rostertest.CopyVersion3Files(t))
	upgradeNetwork := func(placeholders []roster.Member, err error) string {
		requireSuccess(t, err)
		upgraded, err := network.Upgrade(slices.Concat(relays[:5], placeholders))
		requireSuccess(t, err)
		return string(encodeNetwork(t, upgraded))
	}
	file := upgradeNetwork(network.CreatePlaceholders(relays[:5]))
	if file != upgradeNetwork(network.CreatePlaceholders(relays[:5])) {
		t.Fatal("another operator cannot reproduce the placeholder key, so its creator may know a secret")
	}
	_, err := roster.ParseNetwork([]byte(strings.Replace(file, "non_voting = true", "", 1)))
	expectErrorText(t, err, "bls_proof")

	// Earlier releases generated a key pair and discarded the secret.
	relays[5].NonVoting = true
	for content, expectedVersion := range map[string]string{file: "version = 5", upgradeNetwork(relays[5:], nil): "version = 4"} {
		parsed, err := roster.ParseNetwork([]byte(content))
		requireSuccess(t, err)
		if !strings.Contains(content, expectedVersion) || string(encodeNetwork(t, parsed)) != content || parsed.Relays[5].HasDerivedPlaceholder() != (content == file) {
			t.Errorf("the file that should have %q has another version, or changed when it was parsed", expectedVersion)
		}
	}
}
