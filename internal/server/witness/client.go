package witness

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// preferredWitnessCount exceeds the at most 3 storage nodes by which a certificate's signers miss a witness quorum.
	preferredWitnessCount = 6
	// announcedAggregatorCount is twice the number of storage nodes that get a block's votes at first.
	announcedAggregatorCount = 8
)

var errNotStored = errors.New("the server has refused the header, or has it only in memory")

// Client asks servers to witness headers. It is safe for concurrent use.
type Client struct {
	network *roster.Network
	mesh    transport.Mesh
	// serveLocally answers in place of this node, if that is a server.
	serveLocally transport.RequestHandler
	// wasCertificateShort is set while the latest certificate has fewer than 2f+1 signers.
	wasCertificateShort atomic.Bool

	mutex sync.Mutex
	// queues has an entry for each server with a request in flight.
	queues map[roster.NodeID][]*queuedHeader
	// versions holds the latest reply of each server.
	versions map[roster.NodeID]Version
}

// NewClient returns a Client. serveLocally is the node's own handler of Kind, or nil on the producer.
func NewClient(network *roster.Network, mesh transport.Mesh, serveLocally transport.RequestHandler) *Client {
	return &Client{network: network, mesh: mesh, serveLocally: serveLocally, queues: map[roster.NodeID][]*queuedHeader{}, versions: map[roster.NodeID]Version{}}
}

// IsWitnessedBy reports whether the signers of a verified certificate are a witness quorum.
func IsWitnessedBy(network *roster.Network, certificate header.Certificate) bool {
	return network.HasStorageWitnessQuorum(listSigners(network, certificate).Has)
}

func listSigners(network *roster.Network, certificate header.Certificate) roster.NodeSet {
	signers := roster.NodeSet{}
	for _, node := range network.ListNodes(roster.RoleStorage) {
		if certificate.HasSigner(node.Index) {
			signers[node] = true
		}
	}
	return signers
}

// RecordCertificate takes a newly published certificate as evidence of how many storage nodes are running.
func (c *Client) RecordCertificate(certificate header.Certificate) {
	c.wasCertificateShort.Store(!IsWitnessedBy(c.network, certificate))
}

// ExpectsMixedQuorum reports whether the next header will probably need relays as witnesses.
func (c *Client) ExpectsMixedQuorum() bool {
	return c.wasCertificateShort.Load() || !c.network.HasStorageWitnessQuorum(c.isReachable)
}

// CheckLinks returns an error that names the missing members, unless this node reaches a witness quorum.
func (c *Client) CheckLinks() error { return c.network.CheckWitnessQuorum(c.isReachable) }

func (c *Client) isReachable(node roster.NodeID) bool {
	return node == c.mesh.Self() || c.mesh.IsConnected(node)
}

// Confirm returns nil once a witness quorum has blockHeader on disk. certificate is nil or verified.
// Its signers count as witnesses, and it is not sent. If ctx ends first, the error names the missing members.
func (c *Client) Confirm(ctx context.Context, blockHeader header.Header, certificate header.Certificate) error {
	return c.newQuorum(blockHeader, certificate, true).Run(ctx)
}

// ConfirmAndAnnounce is Confirm for the producer. It tells the relays and the aggregators of a success, which saves each its own requests.
func (c *Client) ConfirmAndAnnounce(ctx context.Context, blockHeader header.Header, certificate header.Certificate) error {
	if err := c.Confirm(ctx, blockHeader, certificate); err != nil {
		return err
	}
	hash := blockHeader.Hash()
	aggregators := slices.DeleteFunc(ranking.RankStorageNodes(len(c.network.Storage), hash, 0), func(node roster.NodeID) bool { return !c.isReachable(node) })
	for _, node := range slices.Concat(aggregators[:min(len(aggregators), announcedAggregatorCount)], c.network.ListNodes(roster.RoleRelay)) {
		c.mesh.Send(node, KindWitnessed, transport.PriorityHigh, hash[:])
	}
	return nil
}

// ConfirmInMemory is Confirm, but also counts the servers that cannot write.
func (c *Client) ConfirmInMemory(ctx context.Context, blockHeader header.Header, certificate header.Certificate) error {
	return c.newQuorum(blockHeader, certificate, false).Run(ctx)
}

// ConfirmBesideSigners is ConfirmInMemory for a certificate whose signers have just repeated their votes from their disks.
// It counts them without a request, which they would refuse until they are current. It suffices only for readers.
func (c *Client) ConfirmBesideSigners(ctx context.Context, blockHeader header.Header, certificate header.Certificate) error {
	quorum := c.newQuorum(blockHeader, certificate, false)
	signers, storeAt := quorum.Signers, quorum.StoreAt
	quorum.StoreAt = func(ctx context.Context, node roster.NodeID) (uint64, error) {
		if signers[node] {
			return 0, nil
		}
		return storeAt(ctx, node)
	}
	return quorum.Run(ctx)
}

func (c *Client) newQuorum(blockHeader header.Header, certificate header.Certificate, mustBeDurable bool) Quorum {
	signers := listSigners(c.network, certificate)
	preferred := slices.DeleteFunc(c.listServers(), func(node roster.NodeID) bool { return !c.isReachable(node) })
	// An aggregator asks at every certificate, and further votes usually answer first. The producer asks only if they have not.
	if c.serveLocally != nil && !c.ExpectsMixedQuorum() {
		preferred = slices.DeleteFunc(preferred, func(node roster.NodeID) bool { return node.Role != roster.RoleStorage || signers[node] })
		rand.Shuffle(len(preferred), func(i, j int) { preferred[i], preferred[j] = preferred[j], preferred[i] })
		preferred = preferred[:min(len(preferred), preferredWitnessCount)]
	}
	c.mutex.Lock()
	earlierVersions := maps.Clone(c.versions)
	c.mutex.Unlock()
	var unchanged sync.Map
	return Quorum{
		Network: c.network, Preferred: preferred, Signers: signers,
		StoreAt: func(ctx context.Context, node roster.NodeID) (uint64, error) {
			version, result, err := c.storeHeader(ctx, node, blockHeader)
			if err == nil && result != ResultDurable && (mustBeDurable || result != ResultInMemory) {
				err = errNotStored
			}
			if earlier, isKnown := earlierVersions[node]; err == nil && isKnown && version == earlier {
				unchanged.Store(node, true)
			}
			return version.Incarnation, err
		},
		IsUnchanged: func(node roster.NodeID) bool {
			_, found := unchanged.Load(node)
			return found
		},
	}
}

func (c *Client) listServers() []roster.NodeID {
	return c.network.ListNodes(roster.RoleStorage, roster.RoleRelay)
}
