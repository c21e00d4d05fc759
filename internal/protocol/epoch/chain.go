package epoch

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

var (
	// ErrUnknownEpoch marks a header of an epoch after the latest known one. Further links may make it valid.
	ErrUnknownEpoch = errors.New("unknown epoch")
	// ErrEpochEnded marks a header at or above the height at which the next epoch starts.
	ErrEpochEnded = errors.New("epoch has ended")
	// ErrMissingLink marks a link or proposal that cannot be verified without an earlier link.
	ErrMissingLink = errors.New("missing link")
	// ErrConflict marks a second valid link for one epoch. The keys of the epoch before it are compromised.
	ErrConflict = errors.New("conflicting link")
	// ErrUnapprovedLink marks a link that the storage nodes have certified, but not under the administrators that the verifier knows.
	ErrUnapprovedLink = errors.New("the storage nodes have certified the link")
	// ErrNoAdministrators means that the root epoch lists no keys under which a link could be valid.
	ErrNoAdministrators = errors.New("the network file lists no administrators, so it cannot follow a change of members; " +
		"use the file that \"dasnet network upgrade\" wrote with the administrators' keys")
)

// Chain is a root epoch and the verified links that follow it. It is immutable and may be shared between goroutines.
type Chain struct {
	// links[i] leads from networks[i] to networks[i+1].
	networks []*roster.Network
	links    []*Link
	// approvals[i] is the result of ListApprovals for networks[i].
	approvals [][]Approval
}

// NewChain returns the chain of root and of the links in its network file, which it verifies.
func NewChain(root *roster.Network) (*Chain, error) {
	if root.LinkHash != [32]byte{} {
		return nil, fmt.Errorf("epoch %d follows a link, expected a root epoch", root.Epoch)
	}
	chain, err := readFileLinks(root)
	if err != nil {
		return nil, err
	}
	return chain, nil
}

// readFileLinks returns the chain up to the first invalid link of root.EncodedLinks, and that link's error.
func readFileLinks(root *roster.Network) (*Chain, error) {
	chain := &Chain{networks: []*roster.Network{root}, approvals: [][]Approval{nil}}
	for index, encoded := range root.EncodedLinks {
		var extended *Chain
		link, err := DecodeLink(encoded)
		if err == nil {
			extended, err = chain.Extend(link)
		}
		if err != nil {
			return chain, fmt.Errorf("[[link]] %d: %w", index+1, err)
		}
		chain = extended
	}
	return chain, nil
}

// LoadChain returns the chain in the network file at path.
func LoadChain(path string) (*Chain, error) {
	root, err := roster.LoadNetwork(path)
	if err != nil {
		return nil, err
	}
	chain, err := NewChain(root)
	if err != nil {
		return nil, fmt.Errorf("network file %s: %w", path, err)
	}
	return chain, nil
}

// EncodeFile returns the network file that has the root epoch and every link of c.
func (c *Chain) EncodeFile() ([]byte, error) { return c.ExportRoot().Encode() }

// ExportRoot returns a copy of the root epoch whose EncodedLinks are those of c.
func (c *Chain) ExportRoot() *roster.Network {
	root := *c.Root()
	root.EncodedLinks = nil
	for _, link := range c.links {
		root.EncodedLinks = append(root.EncodedLinks, link.Encode())
	}
	return &root
}

// Extend verifies link and returns the chain that ends with it. It returns c itself if c has that link already.
func (c *Chain) Extend(link *Link) (*Chain, error) { return c.ExtendAnnounced(link, nil) }

// ExtendAnnounced is Extend after VerifySummary has accepted verifiedSummary for the latest epoch. It does not verify those signatures again.
func (c *Chain) ExtendAnnounced(link *Link, verifiedSummary []byte) (*Chain, error) {
	previous := c.Latest()
	known, isKnownEpoch := c.GetNetwork(link.Epoch())
	if isKnownEpoch && known != c.Root() {
		if known.LinkHash == link.Hash() {
			return c, nil
		}
		previous, _ = c.GetNetwork(link.Epoch() - 1)
	}
	next, err := link.verify(previous, !isKnownEpoch && bytes.Equal(link.Summary(), verifiedSummary))
	switch {
	case err != nil:
		return nil, fmt.Errorf("link to epoch %d: %w", link.Epoch(), err)
	case isKnownEpoch:
		return nil, fmt.Errorf("%w: epoch %d has the valid links %x and %s", ErrConflict, link.Epoch(), known.LinkHash, link.Hash())
	}
	return &Chain{
		networks: append(slices.Clip(c.networks), next), links: append(slices.Clip(c.links), link),
		approvals: append(slices.Clip(c.approvals), c.deriveApprovals(link)),
	}, nil
}

// Root returns the epoch of the network file's tables.
func (c *Chain) Root() *roster.Network { return c.networks[0] }

// Latest returns the highest known epoch, whose first height may lie ahead.
func (c *Chain) Latest() *roster.Network { return c.networks[len(c.networks)-1] }

// Networks returns every epoch in ascending order. The caller must not change the slice.
func (c *Chain) Networks() []*roster.Network { return slices.Clip(c.networks) }

// ListLinks returns the links to the epochs above afterEpoch in ascending order. The caller must not change the slice.
func (c *Chain) ListLinks(afterEpoch uint32) []*Link {
	afterEpoch = min(max(afterEpoch, c.Root().Epoch), c.Latest().Epoch)
	return slices.Clip(c.links[afterEpoch-c.Root().Epoch:])
}

// GetNetwork returns the network of epoch, or false if c does not have it.
func (c *Chain) GetNetwork(epoch uint32) (*roster.Network, bool) {
	if epoch < c.Root().Epoch || epoch > c.Latest().Epoch {
		return nil, false
	}
	return c.networks[epoch-c.Root().Epoch], true
}

// GetNetworkAt returns the network of height. An unknown link may assign a height of Latest to a later epoch.
func (c *Chain) GetNetworkAt(height uint64) *roster.Network {
	index := len(c.networks) - 1
	for c.networks[index].FirstHeight > height {
		index--
	}
	return c.networks[index]
}

// GetLastHeight returns the highest height of epoch, which is header.MaxHeight until the next link is known.
func (c *Chain) GetLastHeight(epoch uint32) uint64 {
	if next := c.ListLinks(epoch); len(next) > 0 {
		return next[0].FirstHeight - 1
	}
	return header.MaxHeight
}

// GetHeaderNetwork returns the network whose keys verify h and its certificates. It verifies no signature.
// An error other than ErrUnknownEpoch holds for every extension of c.
func (c *Chain) GetHeaderNetwork(h header.Header) (*roster.Network, error) {
	network, isKnown := c.GetNetwork(h.Epoch)
	if !isKnown {
		network = c.Root()
		if h.NetworkID == network.ID && h.Epoch > network.Epoch && h.LinkHash != [32]byte{} && h.Height > c.Latest().FirstHeight {
			return nil, fmt.Errorf("%w: header has epoch %d, and the latest known epoch is %d", ErrUnknownEpoch, h.Epoch, c.Latest().Epoch)
		}
	}
	if err := h.CheckEpoch(network); err != nil {
		return nil, err
	}
	if lastHeight := c.GetLastHeight(h.Epoch); network != c.Latest() && h.Height > lastHeight {
		return nil, fmt.Errorf("%w: header has height %d, and the last height of epoch %d is %d", ErrEpochEnded, h.Height, h.Epoch, lastHeight)
	}
	return network, nil
}

// VerifyHeader is Header.Verify under the network that GetHeaderNetwork returns.
func (c *Chain) VerifyHeader(h header.Header) error {
	network, err := c.GetHeaderNetwork(h)
	if err != nil {
		return err
	}
	return h.Verify(network)
}

// FindMember returns the member with identityKey as the latest epoch that lists it describes it, or false if none does.
func (c *Chain) FindMember(identityKey ed25519.PublicKey) (roster.Member, bool) {
	for _, network := range slices.Backward(c.networks) {
		if id, isListed := network.FindNode(identityKey); isListed {
			return network.GetMember(id)
		}
	}
	return roster.Member{}, false
}

// ResolveAddress returns the current address of the member that has address in network, an epoch of c. It fails for a lost member.
func (c *Chain) ResolveAddress(network *roster.Network, address string) (string, error) {
	for _, listed := range network.ListMembers() {
		if listed.Address != address {
			continue
		}
		if c.IsLost(listed.IdentityKey) {
			return "", fmt.Errorf("a link names the %s at %s as lost", listed.Role, address)
		}
		member, _ := c.FindMember(listed.IdentityKey)
		return member.Address, nil
	}
	return address, nil
}

// IsLost reports whether a link names the member with identityKey as lost.
func (c *Chain) IsLost(identityKey ed25519.PublicKey) bool {
	return slices.ContainsFunc(c.links, func(link *Link) bool { return containsKey(link.Proposal.Lost, identityKey) })
}

func containsKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(listed ed25519.PublicKey) bool { return listed.Equal(key) })
}
