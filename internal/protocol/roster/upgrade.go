package roster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/crypto/bls"
)

// The rate limits of a network file of version 3, which can state only min_block_interval.
const (
	version3MinBlockInterval = 250 * time.Millisecond
	version3BurstBlockCount  = 32
)

const regenerateMemberCommand = `"dasnet network member --key FILE --address HOST:PORT --light-url URL"`

var errNoRelayKeys = errors.New("the network file has version 3 and lacks the relays' BLS keys: " +
	"regenerate each relay's member file with " + regenerateMemberCommand +
	`, run "dasnet network upgrade", and use the file that it writes; until all servers switch to that file, run the previous binary`)

// RequireRelayKeys returns an error that names the remedy if n comes from a network file of
// version 3. Relays and light nodes cannot run on such a network; all other roles can.
func (n *Network) RequireRelayKeys() error {
	if n.relayKeys == nil {
		return errNoRelayKeys
	}
	return nil
}

// WithVersion3Limits returns p with the rate limits of a network file of version 3: one block
// of MaxBlockSize per MinBlockInterval, which defaults to 250 ms, and a burst of 32 such blocks.
func (p Parameters) WithVersion3Limits() Parameters {
	maxBlockSize := int64(cmp.Or(p.MaxBlockSize, DefaultMaxBlockSize))
	p.MinBlockInterval = cmp.Or(p.MinBlockInterval, version3MinBlockInterval)
	p.MaxBytesPerSecond = int64(math.Ceil(float64(maxBlockSize) / p.MinBlockInterval.Seconds()))
	p.BurstBlockCount = version3BurstBlockCount
	p.BurstSize = version3BurstBlockCount * maxBlockSize
	return p
}

// Upgrade returns n with the BLS keys of the relays among members. The network ID, the parameters and
// the node indices are unchanged. members must include every relay, and agree with n in all other fields.
func (n *Network) Upgrade(members []Member) (*Network, error) {
	if n.relayKeys != nil {
		return nil, fmt.Errorf("the network file already has version %d or later", publicFileVersions.current)
	}
	relays := slices.Clone(n.Relays)
	for _, member := range members {
		id, err := n.matchVersion3Member(member)
		if err != nil {
			return nil, err
		}
		if id.Role != RoleRelay {
			continue
		}
		if relays[id.Index].BLSKey != nil {
			return nil, fmt.Errorf("%s (%s) has more than one member file", id, member.Address)
		}
		relays[id.Index] = member
	}
	if index := slices.IndexFunc(relays, Member.lacksBLSKey); index >= 0 {
		return nil, fmt.Errorf("%s (%s) has no member file; --allow-missing keeps it as a relay that does not vote",
			NodeID{RoleRelay, index}, relays[index].Address)
	}
	upgraded := *n
	upgraded.Relays = relays
	if err := upgraded.indexMembers(); err != nil {
		return nil, err
	}
	if err := upgraded.buildRelayKeys(); err != nil {
		return nil, err
	}
	return &upgraded, nil
}

// CreatePlaceholders returns, for Upgrade, a non-voting member for each relay that is not among members.
// At most a third of the relays may be missing, because the relay quorum stays the same.
func (n *Network) CreatePlaceholders(members []Member) ([]Member, error) {
	missing := slices.DeleteFunc(slices.Clone(n.Relays), func(relay Member) bool {
		return slices.ContainsFunc(members, func(member Member) bool { return member.IdentityKey.Equal(relay.IdentityKey) })
	})
	if limit := len(n.Relays) / 3; len(missing) > limit {
		return nil, fmt.Errorf("%d of %d relays have no member file, the limit is %d", len(missing), len(n.Relays), limit)
	}
	for index, relay := range missing {
		missing[index].BLSKey, missing[index].NonVoting = bls.DerivePlaceholderKey(relay.IdentityKey), true
	}
	return missing, nil
}

// matchVersion3Member returns the node that equals member in everything except a relay's BLS key.
func (n *Network) matchVersion3Member(member Member) (NodeID, error) {
	id, found := n.FindNode(member.IdentityKey)
	if !found {
		return id, fmt.Errorf("the %s at %s is not in network %q", member.Role, member.Address, n.Name)
	}
	if member.Role == RoleRelay {
		member.BLSKey, member.NonVoting = nil, false
	}
	listed, _ := n.GetMember(id)
	switch {
	case member.Address != listed.Address:
		return id, fmt.Errorf("the member file of %s has address %q, expected %q", id, member.Address, listed.Address)
	case member.LightURL != listed.LightURL:
		return id, fmt.Errorf("the member file of %s has light_url %q, expected %q",
			id, member.LightURL, listed.LightURL)
	case newMemberTable(member) != newMemberTable(listed):
		return id, fmt.Errorf("the member file of %s has other public keys than the network file", id)
	}
	return id, nil
}
