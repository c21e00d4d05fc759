package roster

import (
	"fmt"
	"math"
	"time"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/base/tomlfile"
)

// networkFile is the TOML form of a Network; see docs/formats/network-file.md.
type networkFile struct {
	Version          int               `toml:"version"`
	Name             string            `toml:"name"`
	ID               hexString         `toml:"id"`
	Epoch            uint32            `toml:"epoch"`
	MaxBlockSize     tomlfile.Size     `toml:"max_block_size"`
	Retention        tomlfile.Duration `toml:"retention"`
	MinBlockInterval tomlfile.Duration `toml:"min_block_interval"`
	Producer         *memberTable      `toml:"producer"`
	Storage          []memberTable     `toml:"storage"`
	Relays           []memberTable     `toml:"relay"`
}

// LoadNetwork reads and validates the network file at path.
func LoadNetwork(path string) (*Network, error) { return loadFile("network file", path, ParseNetwork) }

// ParseNetwork decodes and validates a network file, including every proof of possession.
func ParseNetwork(data []byte) (*Network, error) { return parseNetwork(data, untrustedKeyDecoders) }

// ParseVerifiedNetwork is ParseNetwork without the costly checks of storage nodes' keys.
// It is safe only for the exact data that ParseNetwork has accepted before.
func ParseVerifiedNetwork(data []byte) (*Network, error) {
	return parseNetwork(data, verifiedKeyDecoders)
}

func parseNetwork(data []byte, decoders keyDecoders) (*Network, error) {
	file := networkFile{
		Epoch:            1,
		MaxBlockSize:     DefaultMaxBlockSize,
		Retention:        tomlfile.Duration(DefaultRetention),
		MinBlockInterval: tomlfile.Duration(DefaultMinBlockInterval),
	}
	if err := decodeFile(data, &file, &file.Version, publicFileVersion); err != nil {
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
		Name:             file.Name,
		ID:               [32]byte(file.ID.Bytes()),
		Epoch:            file.Epoch,
		MaxBlockSize:     int(min(file.MaxBlockSize, math.MaxInt)),
		Retention:        time.Duration(file.Retention),
		MinBlockInterval: time.Duration(file.MinBlockInterval),
	}
	if err := network.initialize(members); err != nil {
		return nil, err
	}
	return network, nil
}

func (f *networkFile) decodeMembers(decoders keyDecoders) ([]Member, error) {
	tablesByRole := [...][]memberTable{RoleStorage: f.Storage, RoleRelay: f.Relays}
	if f.Producer != nil {
		tablesByRole[RoleProducer] = []memberTable{*f.Producer}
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

// Encode returns n as a network file.
func (n *Network) Encode() ([]byte, error) {
	return encodeFile("dasnet network file: public, and identical on every node.", networkFile{
		Version:          publicFileVersion,
		Name:             n.Name,
		ID:               newHexString(n.ID[:]),
		Epoch:            n.Epoch,
		MaxBlockSize:     tomlfile.Size(n.MaxBlockSize),
		Retention:        tomlfile.Duration(n.Retention),
		MinBlockInterval: tomlfile.Duration(n.MinBlockInterval),
		Producer:         new(newMemberTable(n.Producer)),
		Storage:          newMemberTables(n.Storage),
		Relays:           newMemberTables(n.Relays),
	})
}

func newMemberTables(members []Member) []memberTable {
	tables := make([]memberTable, len(members))
	for index, member := range members {
		tables[index] = newMemberTable(member)
	}
	return tables
}
