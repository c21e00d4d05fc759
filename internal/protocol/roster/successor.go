package roster

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
)

const (
	// explicitKeysIndex replaces a member's index in the previous epoch if its keys follow.
	explicitKeysIndex = math.MaxUint16
	// maxEndpointLength bounds the address and the light URL of a successor's member.
	maxEndpointLength = math.MaxUint8
)

// GetParameters returns the parameters that NewNetwork or NewSuccessor needs to reproduce those of n.
func (n *Network) GetParameters() Parameters {
	return Parameters{
		Name: n.Name, ID: n.ID, Epoch: n.Epoch, MaxBlockSize: n.MaxBlockSize, Retention: n.Retention,
		MinBlockInterval: n.MinBlockInterval, BurstBlockCount: n.BurstBlockCount,
		MaxBytesPerSecond: n.MaxBytesPerSecond, BurstSize: n.BurstSize,
	}
}

// ListMembers returns a new slice of the producers, the storage nodes and the relays.
func (n *Network) ListMembers() []Member { return slices.Concat(n.Producers, n.Storage, n.Relays) }

// HasSameKeys reports whether m and other differ at most in their addresses.
func (m Member) HasSameKeys(other Member) bool {
	other.Address, other.LightURL = m.Address, m.LightURL
	return m.Role == other.Role && newMemberTable(m) == newMemberTable(other)
}

// NewSuccessor validates and assembles the network of the epoch after n. It keeps the name, the ID and
// LegacyCommitments of n, and takes only the limits from parameters. Its LinkHash and FirstHeight are zero.
func (n *Network) NewSuccessor(parameters Parameters, members []Member, administrators Administrators) (*Network, error) {
	if err := n.RequireRelayKeys(); err != nil {
		return nil, err
	}
	switch {
	case n.Epoch == math.MaxUint32:
		return nil, fmt.Errorf("epoch %d is the highest and has no successor", n.Epoch)
	case len(administrators.Keys) == 0:
		return nil, fmt.Errorf("epoch %d has no administrators, so no epoch could follow it", n.Epoch+1)
	}
	members = slices.Clone(members)
	for index, member := range members {
		_, isKnown := n.findSameKeys(member)
		switch {
		case max(len(member.Address), len(member.LightURL)) > maxEndpointLength:
			return nil, fmt.Errorf("the %s at %.80s has an address or light_url of over %d bytes", member.Role, member.Address, maxEndpointLength)
		case member.NonVoting && !isKnown:
			return nil, fmt.Errorf("the new %s at %s has non_voting = true, expected its own bls_key", member.Role, member.Address)
		case isKnown && member.BLSKey != nil:
			members[index].BLSKey = member.BLSKey.MarkVerified()
		}
	}
	next := &Network{
		Name: n.Name, ID: n.ID, Epoch: n.Epoch + 1, LegacyCommitments: n.LegacyCommitments,
		MaxBlockSize: parameters.MaxBlockSize, Retention: parameters.Retention,
		MinBlockInterval: parameters.MinBlockInterval, BurstBlockCount: parameters.BurstBlockCount,
		MaxBytesPerSecond: parameters.MaxBytesPerSecond, BurstSize: parameters.BurstSize,
	}
	if err := next.initialize(members); err != nil {
		return nil, err
	}
	if err := next.buildRelayKeys(); err != nil {
		return nil, err
	}
	return next.WithAdministrators(administrators)
}

// findSameKeys returns the index of the member of n that has the role and the keys of member.
func (n *Network) findSameKeys(member Member) (index int, isFound bool) {
	id, _ := n.FindNode(member.IdentityKey)
	listed, isListed := n.GetMember(id)
	return id.Index, isListed && listed.HasSameKeys(member)
}

// AppendSuccessor appends the encoding of next, a result of n.NewSuccessor. It refers to the keys that n lists.
func (n *Network) AppendSuccessor(dst []byte, next *Network) []byte {
	for _, limit := range []int64{
		int64(next.MaxBlockSize), int64(next.Retention), int64(next.MinBlockInterval),
		int64(next.BurstBlockCount), next.MaxBytesPerSecond, next.BurstSize,
	} {
		dst = binary.BigEndian.AppendUint64(dst, uint64(limit))
	}
	dst = append(dst, byte(next.Administrators.Threshold), byte(len(next.Administrators.Keys)))
	for _, key := range next.Administrators.Keys {
		dst = appendBLSKey(dst, key)
	}
	for _, members := range [][]Member{next.Producers, next.Storage, next.Relays} {
		dst = binary.BigEndian.AppendUint16(dst, uint16(len(members)))
		for _, member := range members {
			dst = n.appendSuccessorMember(dst, member)
		}
	}
	return dst
}

func appendBLSKey(dst []byte, key *bls.PublicKey) []byte {
	return append(append(dst, key.Bytes()...), key.ProofBytes()...)
}

func (n *Network) appendSuccessorMember(dst []byte, member Member) []byte {
	dst = append(append(dst, byte(len(member.Address))), member.Address...)
	if member.Role == RoleRelay {
		dst = append(append(dst, byte(len(member.LightURL))), member.LightURL...)
	}
	if index, isKnown := n.findSameKeys(member); isKnown {
		return binary.BigEndian.AppendUint16(dst, uint16(index))
	}
	dst = append(binary.BigEndian.AppendUint16(dst, explicitKeysIndex), member.IdentityKey...)
	if member.Role != RoleProducer {
		dst = appendBLSKey(dst, member.BLSKey)
	}
	if member.Role == RoleRelay {
		dst = append(append(dst, member.OnionKey.Bytes()...), member.LinkKey[:]...)
	}
	return dst
}

// DecodeSuccessor is the inverse of AppendSuccessor. It verifies each new key's proof of possession.
func (n *Network) DecodeSuccessor(data []byte) (*Network, error) {
	return n.decodeSuccessor(data, untrustedKeyDecoders)
}

// DecodeLinkedSuccessor is DecodeSuccessor for the data of the verified link with linkHash, whose signers have
// checked the keys. If n shares signature checks, so does the result, and calls with one linkHash share it.
func (n *Network) DecodeLinkedSuccessor(data []byte, linkHash [32]byte, firstHeight uint64) (*Network, error) {
	decode := func() (*Network, error) {
		next, err := n.decodeSuccessor(data, verifiedKeyDecoders)
		if err != nil {
			return nil, err
		}
		next.LinkHash, next.FirstHeight = linkHash, firstHeight
		if n.sharedChecks != nil {
			next = next.WithSharedSignatureChecks()
		}
		return next, nil
	}
	if n.sharedChecks == nil {
		return decode()
	}
	return n.sharedChecks.registerSuccessor(linkHash, decode)()
}

func (n *Network) decodeSuccessor(data []byte, decoders keyDecoders) (*Network, error) {
	reader := wire.NewReader(data)
	readLimit := func(highest uint64) int64 { return int64(min(reader.ReadUint64(), highest)) }
	parameters := Parameters{
		MaxBlockSize: int(readLimit(math.MaxInt)), Retention: time.Duration(readLimit(math.MaxInt64)),
		MinBlockInterval: time.Duration(readLimit(math.MaxInt64)), BurstBlockCount: int(readLimit(math.MaxInt)),
		MaxBytesPerSecond: readLimit(math.MaxInt64), BurstSize: readLimit(math.MaxInt64),
	}
	threshold := int(reader.ReadUint8())
	keys := make([]*bls.PublicKey, reader.ReadUint8())
	for index := range keys {
		var err error
		keys[index], err = decoders.decodeBLSKey(reader.ReadBytes(bls.PublicKeySize), reader.ReadBytes(bls.ProofSize))
		reader.Fail(err)
	}
	var members []Member
	for _, role := range []Role{RoleProducer, RoleStorage, RoleRelay} {
		for count := reader.ReadUint16(); count > 0 && reader.Err() == nil; count-- {
			members = append(members, n.readSuccessorMember(reader, role, decoders))
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	administrators, err := NewAdministrators(keys, threshold)
	if err != nil {
		return nil, err
	}
	return n.NewSuccessor(parameters, members, administrators)
}

// readSuccessorMember records failure in reader.
func (n *Network) readSuccessorMember(reader *wire.Reader, role Role, decoders keyDecoders) Member {
	table := memberTable{Address: string(reader.ReadBytes(int(reader.ReadUint8())))}
	if role == RoleRelay {
		table.LightURL = string(reader.ReadBytes(int(reader.ReadUint8())))
	}
	if index := reader.ReadUint16(); index != explicitKeysIndex {
		id := NodeID{role, int(index)}
		member, isListed := n.GetMember(id)
		if !isListed {
			reader.Fail(fmt.Errorf("epoch %d has no %s", n.Epoch, id))
		}
		member.Address, member.LightURL = table.Address, table.LightURL
		return member
	}
	readKey := func(size int) hexString { return newHexString(reader.ReadBytes(size)) }
	table.IdentityKey = readKey(ed25519.PublicKeySize)
	if role != RoleProducer {
		table.BLSKey, table.BLSProof = readKey(bls.PublicKeySize), readKey(bls.ProofSize)
	}
	if role == RoleRelay {
		table.OnionKey, table.LinkKey = readKey(32), readKey(32)
	}
	member, err := table.decodeMember(role, decoders)
	reader.Fail(err)
	return member
}
