// Package roster describes a network: its parameters, the public keys and
// addresses of its servers, and the files that hold them and the private keys.
package roster

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/crypto/bls"
)

// Supported roster sizes.
const (
	MaxProducerCount = 8
	MinStorageCount  = 6
	MaxStorageCount  = 1000
	MinRelayCount    = 6
	MaxRelayCount    = 1000
)

// Largest supported bursts. MaxBurstSize fits an int on 32-bit platforms.
const (
	MaxBurstBlockCount = 32
	MaxBurstSize       = MaxBurstBlockCount * DefaultMaxBlockSize
)

// Parameter defaults. DefaultMaxBlockSize is also the largest supported value. The rate limits
// admit a block of 8 MiB every 2 s, with which a rollup at the reference load drains a backlog, and six at once.
const (
	DefaultMaxBlockSize      = 32 << 20
	DefaultRetention         = 7 * 24 * time.Hour
	DefaultMinBlockInterval  = 2 * time.Second
	DefaultMaxBytesPerSecond = 4 << 20
	DefaultBurstBlockCount   = 6
	DefaultBurstSize         = 48 << 20
)

// The presets of "dasnet network create". Each sets MaxBlockSize and the rate limits.
var (
	// DefaultLimits holds the defaults above.
	DefaultLimits = Parameters{
		MaxBlockSize: DefaultMaxBlockSize, MinBlockInterval: DefaultMinBlockInterval, BurstBlockCount: DefaultBurstBlockCount,
		MaxBytesPerSecond: DefaultMaxBytesPerSecond, BurstSize: DefaultBurstSize,
	}
	// LargeLimits admits 32 MiB every 2 s, with 5% to spare that refills a burst of 20 such blocks.
	LargeLimits = Parameters{
		MaxBlockSize: DefaultMaxBlockSize, MinBlockInterval: 1900 * time.Millisecond, BurstBlockCount: 20,
		MaxBytesPerSecond: 17 << 20, BurstSize: 20 * DefaultMaxBlockSize,
	}
)

// NoLegacyCommitments is the value of Network.LegacyCommitments for a new network.
const NoLegacyCommitments = "none"

var (
	namePattern              = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9 ._-]{0,63}$`)
	legacyCommitmentsPattern = regexp.MustCompile(`^(|` + NoLegacyCommitments + `|[0-9a-f]{64})$`)
)

// Network is a validated roster with its parameters. It describes one epoch. Only this
// package's functions return a usable one. It is immutable and may be
// shared between goroutines and nodes.
type Network struct {
	Name         string
	ID           [32]byte      // binds headers and links to this network
	Epoch        uint32        // version of the roster
	MaxBlockSize int           // bytes
	Retention    time.Duration // how long storage nodes keep a block

	// The rate limits are two token buckets. One holds BurstBlockCount blocks and gains one per
	// MinBlockInterval. The other holds BurstSize bytes of block data and gains MaxBytesPerSecond.
	MinBlockInterval  time.Duration
	BurstBlockCount   int
	MaxBytesPerSecond int64
	BurstSize         int64 // at least MaxBlockSize

	// LegacyCommitments is the hexadecimal SHA-256 digest of the list of valid Alt-DA commitments
	// of version 1, NoLegacyCommitments, or empty if the operators have not fixed that list.
	LegacyCommitments string

	// Any of the Producers may sign headers. Terms decide which one does; see docs/durability.md.
	Producers, Storage, Relays []Member

	// Administrators approve the next epoch. Without them, none can follow.
	Administrators Administrators
	// LinkHash and FirstHeight come from the link that leads to this epoch. Both are zero in the root epoch.
	LinkHash    [32]byte
	FirstHeight uint64
	// EncodedLinks are the unverified links that a network file lists after its root epoch; see epoch.NewChain.
	EncodedLinks [][]byte

	nodesByIdentity map[string]NodeID
	storageKeys     *bls.KeySet
	relayKeys       *bls.KeySet   // nil if the network file has version 3
	sharedChecks    *sharedChecks // nil unless set by WithSharedSignatureChecks
}

// Parameters are the inputs of NewNetwork besides the members; see Network.
// Name is required. Any other zero field selects its default: Epoch 1, and an
// ID derived from Name and the first producer's key.
type Parameters struct {
	Name                         string
	ID                           [32]byte
	Epoch                        uint32
	MaxBlockSize                 int
	Retention, MinBlockInterval  time.Duration
	BurstBlockCount              int
	MaxBytesPerSecond, BurstSize int64
}

// NewNetwork validates and assembles a network. Members of one role receive
// their indices in the order given.
func NewNetwork(parameters Parameters, members []Member) (*Network, error) {
	network := &Network{
		Name:              parameters.Name,
		ID:                parameters.ID,
		Epoch:             cmp.Or(parameters.Epoch, 1),
		MaxBlockSize:      cmp.Or(parameters.MaxBlockSize, DefaultMaxBlockSize),
		Retention:         cmp.Or(parameters.Retention, DefaultRetention),
		MinBlockInterval:  cmp.Or(parameters.MinBlockInterval, DefaultMinBlockInterval),
		BurstBlockCount:   cmp.Or(parameters.BurstBlockCount, DefaultBurstBlockCount),
		MaxBytesPerSecond: cmp.Or(parameters.MaxBytesPerSecond, DefaultMaxBytesPerSecond),
		BurstSize:         cmp.Or(parameters.BurstSize, DefaultBurstSize),
		LegacyCommitments: NoLegacyCommitments,
	}
	if err := network.initialize(members); err != nil {
		return nil, err
	}
	if err := network.buildRelayKeys(); err != nil {
		return nil, err
	}
	if network.ID == [32]byte{} {
		network.ID = sha256.Sum256(slices.Concat(
			[]byte("dasnet/network/v1"), []byte(network.Producers[0].IdentityKey), []byte(network.Name)))
	}
	return network, nil
}

// initialize validates the parameters already set in n and adds members. It leaves relayKeys nil.
func (n *Network) initialize(members []Member) error {
	if err := cmp.Or(n.validateParameters(), n.assignMembers(members)); err != nil {
		return err
	}
	if err := n.indexMembers(); err != nil {
		return err
	}
	return n.buildStorageKeys()
}

func (n *Network) validateParameters() error {
	switch {
	case !namePattern.MatchString(n.Name):
		return fmt.Errorf("invalid name %q: expected a letter or digit, then up to 63 letters, digits, spaces or \"._-\"", n.Name)
	case n.MaxBlockSize < 1 || n.MaxBlockSize > DefaultMaxBlockSize:
		return fmt.Errorf("max_block_size %s out of range [1B, %s]",
			tomlfile.Size(n.MaxBlockSize), tomlfile.Size(DefaultMaxBlockSize))
	case !legacyCommitmentsPattern.MatchString(n.LegacyCommitments):
		return fmt.Errorf("invalid legacy_commitments %.80q: expected %q or 64 lowercase hexadecimal digits",
			n.LegacyCommitments, NoLegacyCommitments)
	case n.Retention < time.Second:
		return fmt.Errorf("retention %s is below the minimum of 1s", n.Retention)
	case n.MinBlockInterval < time.Millisecond:
		return fmt.Errorf("min_block_interval %s is below the minimum of 1ms", n.MinBlockInterval)
	case n.MaxBytesPerSecond < 1:
		return fmt.Errorf("max_bytes_per_second %s is below the minimum of 1B", tomlfile.Size(n.MaxBytesPerSecond))
	case n.BurstBlockCount < 1 || n.BurstBlockCount > MaxBurstBlockCount:
		return fmt.Errorf("burst_block_count %d out of range [1, %d]", n.BurstBlockCount, MaxBurstBlockCount)
	case n.BurstSize < int64(n.MaxBlockSize) || n.BurstSize > MaxBurstSize:
		return fmt.Errorf("burst_size %s out of range [%s (max_block_size), %s]",
			tomlfile.Size(n.BurstSize), tomlfile.Size(n.MaxBlockSize), tomlfile.Size(MaxBurstSize))
	}
	return nil
}

func (n *Network) assignMembers(members []Member) error {
	for index, member := range members {
		switch member.Role {
		case RoleProducer:
			n.Producers = append(n.Producers, member)
		case RoleStorage:
			n.Storage = append(n.Storage, member)
		case RoleRelay:
			n.Relays = append(n.Relays, member)
		default:
			return fmt.Errorf("member %d has role %s, expected producer, storage or relay", index, member.Role)
		}
	}
	switch {
	case len(n.Producers) < 1 || len(n.Producers) > MaxProducerCount:
		return fmt.Errorf("%d producers, expected 1 to %d", len(n.Producers), MaxProducerCount)
	case len(n.Storage) < MinStorageCount || len(n.Storage) > MaxStorageCount:
		return fmt.Errorf("%d storage nodes, expected %d to %d", len(n.Storage), MinStorageCount, MaxStorageCount)
	case len(n.Relays) < MinRelayCount || len(n.Relays) > MaxRelayCount:
		return fmt.Errorf("%d relays, expected %d to %d", len(n.Relays), MinRelayCount, MaxRelayCount)
	}
	return nil
}

// indexMembers validates each member and refuses duplicate keys and addresses.
func (n *Network) indexMembers() error {
	n.nodesByIdentity = make(map[string]NodeID)
	owners := make(map[string]string)
	for _, id := range n.ListNodes(RoleProducer, RoleStorage, RoleRelay) {
		member, _ := n.GetMember(id)
		fields, err := member.listUniqueFields()
		if err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
		for _, field := range fields {
			if owner, exists := owners[field.value]; exists {
				return fmt.Errorf("%s (%s): %s duplicates the %s", id, member.Address, field.name, owner)
			}
			owners[field.value] = field.name + " of " + id.String()
		}
		n.nodesByIdentity[string(member.IdentityKey)] = id
	}
	return nil
}

func (n *Network) buildStorageKeys() (err error) {
	n.storageKeys, err = n.buildKeySet(RoleStorage)
	return err
}

func (n *Network) buildRelayKeys() (err error) {
	for index, relay := range n.Relays {
		if err := relay.requireRelayKey(); err != nil {
			return fmt.Errorf("%s: %w", NodeID{RoleRelay, index}, err)
		}
	}
	n.relayKeys, err = n.buildKeySet(RoleRelay)
	return err
}

// buildKeySet verifies the proofs of possession of role's members.
func (n *Network) buildKeySet(role Role) (*bls.KeySet, error) {
	members := n.listMembers(role)
	keys := make([]*bls.PublicKey, len(members))
	for index, member := range members {
		keys[index] = member.BLSKey
	}
	set, err := bls.NewKeySet(keys)
	if invalid, ok := errors.AsType[*bls.PossessionError](err); ok {
		id := NodeID{role, invalid.Index}
		return nil, fmt.Errorf("%s (%s): bls_proof: %w", id, members[invalid.Index].Address, err)
	}
	return set, err
}

func (n *Network) listMembers(role Role) []Member {
	switch role {
	case RoleProducer:
		return n.Producers
	case RoleStorage:
		return n.Storage
	case RoleRelay:
		return n.Relays
	}
	return nil
}

// GetMember returns the member identified by id, or false if there is none.
func (n *Network) GetMember(id NodeID) (Member, bool) {
	members := n.listMembers(id.Role)
	if id.Index < 0 || id.Index >= len(members) {
		return Member{}, false
	}
	return members[id.Index], true
}

// ListNodes returns the nodes of each of roles, in index order within a role.
func (n *Network) ListNodes(roles ...Role) []NodeID {
	var ids []NodeID
	for _, role := range roles {
		for index := range n.listMembers(role) {
			ids = append(ids, NodeID{role, index})
		}
	}
	return ids
}

// FindNode returns the node that owns identityKey, or false if there is none.
func (n *Network) FindNode(identityKey ed25519.PublicKey) (NodeID, bool) {
	id, found := n.nodesByIdentity[string(identityKey)]
	return id, found
}

// IdentifyKey returns the node that owns key. It fails unless the role and every
// public key listed for that node match key.
func (n *Network) IdentifyKey(key *PrivateKey) (NodeID, error) {
	identityKey := key.IdentityKey()
	id, found := n.FindNode(identityKey)
	if !found {
		return NodeID{}, fmt.Errorf("%s key with identity_key %x is not in network %q", key.Role, identityKey, n.Name)
	}
	if id.Role == RoleRelay {
		if err := n.RequireRelayKeys(); err != nil {
			return NodeID{}, err
		}
	}
	member, _ := n.GetMember(id)
	derived := key.NewMember(member.Address, member.LightURL)
	if member.NonVoting {
		derived.BLSKey, derived.NonVoting = member.BLSKey, true
	}
	if key.Role != id.Role || newMemberTable(member) != newMemberTable(derived) {
		return NodeID{}, fmt.Errorf("%s key does not match the public keys of %s in network %q", key.Role, id, n.Name)
	}
	return id, nil
}

// StorageKeys returns the BLS keys of the storage nodes, in index order.
func (n *Network) StorageKeys() *bls.KeySet { return n.storageKeys }

// RelayKeys returns the BLS keys of the relays, in index order, or nil if RequireRelayKeys fails.
func (n *Network) RelayKeys() *bls.KeySet { return n.relayKeys }
