package roster

import (
	"fmt"
	"slices"
)

// Role is the function of a node. Its numeric values appear on the wire.
type Role uint8

// RoleAnonymous marks a peer outside the roster; the others are servers.
const (
	RoleAnonymous Role = iota
	RoleProducer
	RoleStorage
	RoleRelay
)

var roleNames = []string{"anonymous", "producer", "storage", "relay"}

// ParseRole returns the server role called name.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(roleNames, name); index > int(RoleAnonymous) {
		return Role(index), nil
	}
	return RoleAnonymous, fmt.Errorf("invalid role %q: expected producer, storage or relay", name)
}

func (r Role) String() string {
	if int(r) < len(roleNames) {
		return roleNames[r]
	}
	return fmt.Sprintf("role(%d)", uint8(r))
}

// NodeID identifies a server by its role and its zero-based index among the
// members of that role.
type NodeID struct {
	Role  Role
	Index int
}

// String returns, for example, "storage-7".
func (id NodeID) String() string { return fmt.Sprintf("%s-%d", id.Role, id.Index) }
