package draft

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Difference is one line of the description of a change.
type Difference struct{ Action, Detail string }

type differences []Difference

func (d *differences) add(action, format string, arguments ...any) {
	*d = append(*d, Difference{action, fmt.Sprintf(format, arguments...)})
}

// Describe lists everything in which change differs from the latest epoch of chain. A name
// is that of the next epoch for a new member, and otherwise that of the latest one.
func Describe(chain *epoch.Chain, change epoch.Change) []Difference {
	previous, next := chain.Latest(), change.Network
	var list differences
	for _, key := range change.Lost {
		member, _ := chain.FindMember(key)
		name := "the retired " + member.Role.String()
		if id, isCurrent := previous.FindNode(key); isCurrent {
			name = id.String()
		}
		list.add("lost", "%s at %s, key %x", name, FormatAddresses(member), key)
	}
	list.addMembers(previous, change)
	list.addAdministrators(previous.Administrators, next.Administrators)
	list.addLimits(previous, next)
	return list
}

func (d *differences) addMembers(previous *roster.Network, change epoch.Change) {
	isLost, next := map[string]bool{}, change.Network
	for _, key := range change.Lost {
		isLost[string(key)] = true
	}
	for _, member := range previous.ListMembers() {
		if _, isStaying := next.FindNode(member.IdentityKey); !isStaying && !isLost[string(member.IdentityKey)] {
			id, _ := previous.FindNode(member.IdentityKey)
			d.add("remove", "%s at %s, key %x", id, FormatAddresses(member), member.IdentityKey)
		}
	}
	var lastID roster.NodeID
	for _, member := range next.ListMembers() {
		nextID, _ := next.FindNode(member.IdentityKey)
		id, isStaying := previous.FindNode(member.IdentityKey)
		if !isStaying {
			d.add("add", "%s at %s, key %x", nextID, FormatAddresses(member), member.IdentityKey)
			continue
		}
		listed, _ := previous.GetMember(id)
		if FormatAddresses(listed) != FormatAddresses(member) {
			d.add("move", "%s from %s to %s", id, FormatAddresses(listed), FormatAddresses(member))
		}
		if !listed.HasSameKeys(member) {
			d.add("enable", "the votes of %s, bls_key %x", id, member.BLSKey.Bytes())
		}
		if id.Role == lastID.Role && id.Index < lastID.Index {
			d.add("reorder", "%s after %s", id, lastID)
		}
		lastID = id
	}
}

func (d *differences) addAdministrators(previous, next roster.Administrators) {
	for index, key := range previous.Keys {
		if next.FindKey(key) < 0 {
			d.add("remove", "%s, key %x", FormatAdministrator(index), key.Bytes())
		}
	}
	for index, key := range next.Keys {
		if previous.FindKey(key) < 0 {
			d.add("add", "%s, key %x", FormatAdministrator(index), key.Bytes())
		}
	}
	if previous.Threshold != next.Threshold {
		d.add("set", "administrator_threshold from %d to %d", previous.Threshold, next.Threshold)
	}
}

func (d *differences) addLimits(previous, next *roster.Network) {
	listLimits := func(n *roster.Network) [][2]any {
		return [][2]any{
			{"max_block_size", tomlfile.Size(n.MaxBlockSize)}, {"retention", tomlfile.Duration(n.Retention)},
			{"min_block_interval", tomlfile.Duration(n.MinBlockInterval)}, {"max_bytes_per_second", tomlfile.Size(n.MaxBytesPerSecond)},
			{"burst_block_count", n.BurstBlockCount}, {"burst_size", tomlfile.Size(n.BurstSize)},
		}
	}
	previousLimits := listLimits(previous)
	for index, limit := range listLimits(next) {
		if limit != previousLimits[index] {
			d.add("set", "%s from %v to %v", limit[0], previousLimits[index][1], limit[1])
		}
	}
}

// FormatAddresses returns the address of member, and the light URL of a relay.
func FormatAddresses(member roster.Member) string {
	if member.LightURL == "" {
		return member.Address
	}
	return fmt.Sprintf("%s (%s)", member.Address, member.LightURL)
}

// FindSharedAddress returns a leaving member of networks, which are epochs of chain, whose address another member of the next epoch has.
func FindSharedAddress(chain *epoch.Chain, networks []*roster.Network, change epoch.Change) (_ roster.Member, isFound bool) {
	isTaken := map[string]bool{}
	for _, member := range change.Network.ListMembers() {
		isTaken[member.GetNormalizedAddress()] = true
	}
	for _, network := range networks {
		for _, listed := range network.ListMembers() {
			member, _ := chain.FindMember(listed.IdentityKey)
			_, isStaying := change.Network.FindNode(member.IdentityKey)
			isLost := chain.IsLost(member.IdentityKey) || slices.ContainsFunc(change.Lost, func(key ed25519.PublicKey) bool { return key.Equal(member.IdentityKey) })
			if !isStaying && !isLost && isTaken[member.GetNormalizedAddress()] && !wasShared(chain, member) {
				return member, true
			}
		}
	}
	return roster.Member{}, false
}

// wasShared reports whether an earlier transition has given the address of leaving to another member.
func wasShared(chain *epoch.Chain, leaving roster.Member) bool {
	return slices.ContainsFunc(chain.Latest().ListMembers(), func(member roster.Member) bool {
		return member.GetNormalizedAddress() == leaving.GetNormalizedAddress() && !member.IdentityKey.Equal(leaving.IdentityKey)
	})
}
