package roster

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/crypto/bls"
)

// networkFile is the TOML form of a Network; see docs/formats/network-file.md.
// The rate limits are pointers because their defaults depend on Version.
type networkFile struct {
	Version           int                  `toml:"version"`
	Name              string               `toml:"name"`
	ID                hexString            `toml:"id"`
	Epoch             uint32               `toml:"epoch"`
	MaxBlockSize      tomlfile.Size        `toml:"max_block_size"`
	Retention         tomlfile.Duration    `toml:"retention"`
	MinBlockInterval  *tomlfile.Duration   `toml:"min_block_interval"`
	BurstBlockCount   *int                 `toml:"burst_block_count"`
	MaxBytesPerSecond *tomlfile.Size       `toml:"max_bytes_per_second"`
	BurstSize         *tomlfile.Size       `toml:"burst_size"`
	LegacyCommitments string               `toml:"legacy_commitments,omitempty"`
	Threshold         int                  `toml:"administrator_threshold,omitempty"`
	Administrators    []administratorTable `toml:"administrator,omitempty"`
	Producer          *memberTable         `toml:"producer"`
	Standbys          []memberTable        `toml:"standby,omitempty"`
	Storage           []memberTable        `toml:"storage"`
	Relays            []memberTable        `toml:"relay"`
	Links             []linkTable          `toml:"link,omitempty"`
}

// linkTable is the TOML form of an encoded link.
type linkTable struct {
	Data hexString `toml:"data"`
}

// LoadNetwork reads and validates the network file at path.
func LoadNetwork(path string) (*Network, error) { return loadFile("network file", path, ParseNetwork) }

// ParseNetwork decodes and validates a network file, including every proof of possession.
func ParseNetwork(data []byte) (*Network, error) { return parseNetwork(data, untrustedKeyDecoders) }

// ParseVerifiedNetwork is ParseNetwork without the costly checks of public keys.
// It is safe only for the exact data that ParseNetwork has accepted before.
func ParseVerifiedNetwork(data []byte) (*Network, error) {
	return parseNetwork(data, verifiedKeyDecoders)
}

func parseNetwork(data []byte, decoders keyDecoders) (*Network, error) {
	file := networkFile{
		Epoch:        1,
		MaxBlockSize: DefaultMaxBlockSize,
		Retention:    tomlfile.Duration(DefaultRetention),
	}
	if err := decodeFile(data, &file, &file.Version, networkFileVersions); err != nil {
		return nil, err
	}
	if err := checkLength("id", file.ID.Bytes(), 32); err != nil {
		return nil, err
	}
	members, err := file.decodeMembers(decoders)
	if err != nil {
		return nil, err
	}
	network := &Network{
		Name:         file.Name,
		ID:           [32]byte(file.ID.Bytes()),
		Epoch:        file.Epoch,
		MaxBlockSize: int(min(file.MaxBlockSize, math.MaxInt)),
		Retention:    time.Duration(file.Retention),
	}
	network.LegacyCommitments = file.LegacyCommitments
	file.copyRateLimits(network)
	if err := network.initialize(members); err != nil {
		return nil, err
	}
	if file.Version == publicFileVersions.oldest {
		err = refuseRelayKeys(network.Relays)
	} else {
		err = network.buildRelayKeys()
	}
	if err != nil {
		return nil, err
	}
	return file.addSuccessionFields(network, decoders)
}

// addSuccessionFields returns network with the administrators and the links of f.
func (f *networkFile) addSuccessionFields(network *Network, decoders keyDecoders) (*Network, error) {
	if f.Threshold == 0 && len(f.Administrators) == 0 && len(f.Links) == 0 {
		return network, nil
	}
	if f.Version < networkFileVersions.current {
		return nil, fmt.Errorf("[[administrator]] and [[link]] require \"version = %d\"", networkFileVersions.current)
	}
	keys := make([]*bls.PublicKey, len(f.Administrators))
	for index, table := range f.Administrators {
		var err error
		if keys[index], err = decoders.decodeBLSKey(table.BLSKey.Bytes(), table.BLSProof.Bytes()); err != nil {
			return nil, fmt.Errorf("administrator-%d: bls_key, bls_proof: %w", index, err)
		}
	}
	administrators, err := NewAdministrators(keys, f.Threshold)
	if err != nil {
		return nil, err
	}
	for _, link := range f.Links {
		network.EncodedLinks = append(network.EncodedLinks, link.Data.Bytes())
	}
	return network.WithAdministrators(administrators)
}

// refuseRelayKeys keeps keys with unverified proofs of possession out of a network of version 3.
func refuseRelayKeys(relays []Member) error {
	for index, relay := range relays {
		if relay.BLSKey != nil {
			return fmt.Errorf("%s: bls_key requires \"version = %d\"",
				NodeID{RoleRelay, index}, publicFileVersions.current)
		}
	}
	return nil
}

// version4RateLimits apply to a file that omits a limit. Unlike the defaults of a new network, which Encode states, they never change.
var version4RateLimits = Parameters{MinBlockInterval: 3 * time.Second, BurstBlockCount: 6, MaxBytesPerSecond: 3 << 20, BurstSize: 48 << 20}

// copyRateLimits sets network's rate limits to those that f states, or else to the defaults of f.Version.
func (f *networkFile) copyRateLimits(network *Network) {
	defaults := version4RateLimits
	if f.Version == publicFileVersions.oldest {
		statedInterval := time.Duration(getOrDefault(f.MinBlockInterval, 0))
		defaults = Parameters{MaxBlockSize: network.MaxBlockSize, MinBlockInterval: statedInterval}.WithVersion3Limits()
	}
	interval := getOrDefault(f.MinBlockInterval, tomlfile.Duration(defaults.MinBlockInterval))
	network.MinBlockInterval = time.Duration(interval)
	network.BurstBlockCount = getOrDefault(f.BurstBlockCount, defaults.BurstBlockCount)
	network.MaxBytesPerSecond = int64(getOrDefault(f.MaxBytesPerSecond, tomlfile.Size(defaults.MaxBytesPerSecond)))
	network.BurstSize = int64(getOrDefault(f.BurstSize, tomlfile.Size(defaults.BurstSize)))
}

func getOrDefault[T any](stated *T, defaultValue T) T {
	if stated == nil {
		return defaultValue
	}
	return *stated
}

func (f *networkFile) decodeMembers(decoders keyDecoders) ([]Member, error) {
	tablesByRole := [...][]memberTable{RoleStorage: f.Storage, RoleRelay: f.Relays}
	if f.Producer != nil {
		tablesByRole[RoleProducer] = append([]memberTable{*f.Producer}, f.Standbys...)
	}
	if len(f.Standbys) > 0 && f.Version < networkFileVersions.current {
		return nil, fmt.Errorf("[[standby]] requires \"version = %d\"", networkFileVersions.current)
	}
	var members []Member
	for role, tables := range tablesByRole {
		decoded, decodeErrors := make([]Member, len(tables)), make([]error, len(tables))
		parallel.RunTasks(len(tables), func(index int) {
			decoded[index], decodeErrors[index] = tables[index].decodeMember(Role(role), decoders)
		})
		for index, err := range decodeErrors {
			if err != nil {
				return nil, fmt.Errorf("%s: %w", NodeID{Role(role), index}, err)
			}
		}
		members = append(members, decoded...)
	}
	return members, nil
}

// getFileVersion returns the lowest version of the network file that can describe n.
func (n *Network) getFileVersion() int {
	switch {
	case n.relayKeys == nil:
		return publicFileVersions.oldest
	case len(n.Producers) > 1, len(n.Administrators.Keys) > 0:
		return networkFileVersions.current
	case slices.ContainsFunc(n.Relays, Member.HasDerivedPlaceholder):
		return 5
	}
	return publicFileVersions.current
}

// Encode returns n, which must be a root epoch, and its EncodedLinks as a network file.
func (n *Network) Encode() ([]byte, error) {
	if n.LinkHash != [32]byte{} {
		return nil, fmt.Errorf("epoch %d follows a link, and a network file starts with the root epoch", n.Epoch)
	}
	var administrators []administratorTable
	for _, key := range n.Administrators.Keys {
		administrators = append(administrators, newAdministratorTable(key))
	}
	var links []linkTable
	for _, link := range n.EncodedLinks {
		links = append(links, linkTable{newHexString(link)})
	}
	return encodeFile("dasnet network file: public, and identical on every node.", networkFile{
		Version:           n.getFileVersion(),
		Name:              n.Name,
		ID:                newHexString(n.ID[:]),
		Epoch:             n.Epoch,
		MaxBlockSize:      tomlfile.Size(n.MaxBlockSize),
		Retention:         tomlfile.Duration(n.Retention),
		MinBlockInterval:  new(tomlfile.Duration(n.MinBlockInterval)),
		BurstBlockCount:   new(n.BurstBlockCount),
		MaxBytesPerSecond: new(tomlfile.Size(n.MaxBytesPerSecond)),
		BurstSize:         new(tomlfile.Size(n.BurstSize)),
		LegacyCommitments: n.LegacyCommitments,
		Threshold:         n.Administrators.Threshold,
		Administrators:    administrators,
		Links:             links,
		Producer:          new(newMemberTable(n.Producers[0])),
		Standbys:          newMemberTables(n.Producers[1:]),
		Storage:           newMemberTables(n.Storage),
		Relays:            newMemberTables(n.Relays),
	})
}

func newMemberTables(members []Member) []memberTable {
	tables := make([]memberTable, len(members))
	for index, member := range members {
		tables[index] = newMemberTable(member)
	}
	return tables
}
