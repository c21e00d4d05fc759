// Package draft turns an operator's edits into an epoch.Change, describes one, and defines the
// files that carry a proposal and its signatures between administrators.
package draft

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// minKeyPrefixLength is the number of hexadecimal digits of a key that "dasnet network show" prints.
const minKeyPrefixLength = 16

// Draft is the successor of a chain's latest epoch while it is edited. A selector names
// a member of that epoch, such as "storage-3", or is a member's address or the start of its identity key.
type Draft struct {
	// Parameters holds the limits. Threshold is that of the administrators.
	Parameters roster.Parameters
	Threshold  int

	chain             *epoch.Chain
	members           []roster.Member
	administratorKeys []*bls.PublicKey
	change            epoch.Change
}

// New returns a Draft without a change.
func New(chain *epoch.Chain) *Draft {
	latest := chain.Latest()
	return &Draft{
		Parameters: latest.GetParameters(), Threshold: latest.Administrators.Threshold,
		chain: chain, members: latest.ListMembers(), administratorKeys: slices.Clone(latest.Administrators.Keys),
	}
}

// FormatAdministrator returns the name of the administrator at index.
func FormatAdministrator(index int) string { return fmt.Sprint(roster.AdministratorRole, "-", index) }

// selectMember also finds a retired member, by its address or its key.
func (d *Draft) selectMember(selector string) (roster.Member, error) {
	keyPrefix := strings.ToLower(strings.TrimSuffix(selector, "..."))
	for _, network := range slices.Backward(d.chain.Networks()) {
		for _, member := range network.ListMembers() {
			id, _ := network.FindNode(member.IdentityKey)
			if network == d.chain.Latest() && selector == id.String() || selector == member.Address ||
				len(keyPrefix) >= minKeyPrefixLength && strings.HasPrefix(hex.EncodeToString(member.IdentityKey), keyPrefix) {
				return member, nil
			}
		}
	}
	return roster.Member{}, fmt.Errorf("no member is called %.100q; expected a name of epoch %d such as storage-3, an address, "+
		"or the first %d digits of an identity key, as \"dasnet network show\" prints them", selector, d.chain.Latest().Epoch, minKeyPrefixLength)
}

// findIndex returns the index of member in d.members, or -1.
func (d *Draft) findIndex(member roster.Member) int {
	return slices.IndexFunc(d.members, func(listed roster.Member) bool { return listed.IdentityKey.Equal(member.IdentityKey) })
}

// selectIndex returns the index in d.members of the member that selector names.
func (d *Draft) selectIndex(selector string) (int, error) {
	member, err := d.selectMember(selector)
	if index := d.findIndex(member); err != nil || index >= 0 {
		return index, err
	}
	return -1, fmt.Errorf("the member at %s is already removed", member.Address)
}

// Remove retires a member, or removes an administrator such as "administrator-1".
func (d *Draft) Remove(selector string) error {
	for index, key := range d.chain.Latest().Administrators.Keys {
		if selector == FormatAdministrator(index) {
			d.administratorKeys = slices.DeleteFunc(d.administratorKeys, func(listed *bls.PublicKey) bool { return listed == key })
			return nil
		}
	}
	index, err := d.selectIndex(selector)
	if err == nil {
		d.members = slices.Delete(d.members, index, index+1)
	}
	return err
}

// MarkLost names a current or retired member as lost, and removes it.
func (d *Draft) MarkLost(selector string) error {
	if strings.HasPrefix(selector, roster.AdministratorRole+"-") {
		return d.Remove(selector)
	}
	member, err := d.selectMember(selector)
	if err != nil {
		return err
	}
	if index := d.findIndex(member); index >= 0 {
		d.members = slices.Delete(d.members, index, index+1)
	}
	d.change.Lost = append(d.change.Lost, member.IdentityKey)
	return nil
}

// Move takes "SELECTOR=HOST:PORT", or "SELECTOR=URL" for the light URL of a relay.
func (d *Draft) Move(assignment string) error {
	selector, endpoint, isAssignment := strings.Cut(assignment, "=")
	if !isAssignment {
		return fmt.Errorf("%.100q is neither MEMBER=HOST:PORT nor MEMBER=URL", assignment)
	}
	index, err := d.selectIndex(selector)
	if err != nil {
		return err
	}
	if strings.Contains(endpoint, "://") {
		d.members[index].LightURL = endpoint
	} else {
		d.members[index].Address = endpoint
	}
	return d.members[index].Validate()
}

// Add appends a new member or administrator. The member file of a non-voting relay gives that relay its vote.
func (d *Draft) Add(file roster.MemberFile) error {
	if file.Administrator != nil {
		d.administratorKeys = append(d.administratorKeys, file.Administrator)
		return nil
	}
	switch index := d.findIndex(file.Member); {
	case index < 0:
		d.members = append(d.members, file.Member)
	case d.members[index].NonVoting:
		d.members[index] = file.Member
	default:
		return fmt.Errorf("%s has the key of %s, which is already a member; --move changes an address",
			file.Path, d.members[index].Address)
	}
	return nil
}

// CreateChange validates the next epoch. The caller sets CreatedAt and LeadHeights.
func (d *Draft) CreateChange() (epoch.Change, error) {
	if len(d.chain.Latest().Administrators.Keys) == 0 {
		return epoch.Change{}, epoch.ErrNoAdministrators
	}
	administrators, err := roster.NewAdministrators(d.administratorKeys, d.Threshold)
	change := d.change
	if err == nil {
		change.Network, err = d.chain.Latest().NewSuccessor(d.Parameters, d.members, administrators)
	}
	if err != nil {
		return epoch.Change{}, fmt.Errorf("epoch %d would be invalid: %w", d.chain.Latest().Epoch+1, err)
	}
	return change, nil
}

// SelectThreshold returns threshold, or a majority of keyCount if it is 0.
func SelectThreshold(threshold, keyCount int) int { return cmp.Or(threshold, keyCount/2+1) }
