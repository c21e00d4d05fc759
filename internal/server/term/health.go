package term

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/transport"
)

// DiskProbeName is the file that a producer with standbys rewrites to test its disk.
const DiskProbeName = "disk-probe"

const (
	diskProbeInterval = time.Second
	diskStallTimeout  = 5 * time.Second

	contactCheckInterval = 500 * time.Millisecond
	// contactSampleSize servers of each role are pinged, and all servers if one of them exceeds contactSampleTimeout.
	contactSampleSize    = 3
	contactSampleTimeout = 750 * time.Millisecond
	linkPollInterval     = 100 * time.Millisecond
)

var (
	// Both answer a ping. An error overtakes the rows that are queued on a link, and a reply does not.
	errActive    = transport.WithCode(codeActive, errors.New("active"))
	errNotActive = transport.WithCode(codeNotActive, errors.New("not active"))

	errNoTerm    = errors.New("the producer holds no term")
	errNoContact = fmt.Errorf("no witness quorum has answered for %s", pingTimeout)
)

func sendPing(ctx context.Context, mesh transport.Mesh, peer roster.NodeID) error {
	_, err := mesh.Request(transport.WithSilentCancel(ctx), peer, KindPing, nil, 0)
	return err
}

// health is what a producer with standbys knows of its ability to work. The zero value is healthy.
type health struct {
	// The times at which the unfinished checks began, or nil.
	contactCheckStart, diskProbeStart atomic.Pointer[time.Time]
}

func isOverdue(start *atomic.Pointer[time.Time], timeout time.Duration) bool {
	startTime := start.Load()
	return startTime != nil && time.Since(*startTime) > timeout
}

// CheckDisk returns an error if the producer has standbys, and has been unable to write for diskStallTimeout.
func (c *Candidate) CheckDisk() error {
	if isOverdue(&c.health.diskProbeStart, diskStallTimeout) {
		return fmt.Errorf("no write to the data directory has succeeded for %s", diskStallTimeout)
	}
	return nil
}

// CheckActive returns nil if this process holds a term and can work in it. Otherwise a standby may take over.
func (c *Candidate) CheckActive() error {
	network := c.runtime.Network
	switch _, isHeld := c.getHeldAllocation(); {
	case !isHeld:
		return errNoTerm
	case isOverdue(&c.health.contactCheckStart, pingTimeout):
		return errNoContact
	}
	return errors.Join(c.CheckDisk(), network.CheckWitnessQuorum(c.runtime.Mesh.IsConnected))
}

// servePing counts an election as activity, so that no standby interrupts it.
func (c *Candidate) servePing(context.Context, roster.NodeID, []byte) ([]byte, error) {
	if c.isClaiming.Load() && c.CheckDisk() == nil || c.CheckActive() == nil {
		return nil, errActive
	}
	return nil, errNotActive
}

// RunHealthChecks feeds CheckActive until ctx ends. It does nothing on a network with one producer.
func (c *Candidate) RunHealthChecks(ctx context.Context) error {
	if len(c.runtime.Network.Producers) > 1 {
		var checks sync.WaitGroup
		checks.Go(func() { c.probeDisk(ctx) })
		c.checkContact(ctx)
		checks.Wait()
	}
	return nil
}

func (c *Candidate) probeDisk(ctx context.Context) {
	path := filepath.Join(c.runtime.DataDirectory, DiskProbeName)
	for timing.Sleep(ctx, diskProbeInterval) {
		c.health.diskProbeStart.CompareAndSwap(nil, new(time.Now()))
		if atomicfile.Write(path, []byte{formatVersion}, 0o600) == nil {
			c.health.diskProbeStart.Store(nil)
		}
	}
}

// checkContact finds a partition long before the links time out. It samples only the latest witness quorum
// that has answered, so servers that stay silent cause no further requests to all.
func (c *Candidate) checkContact(ctx context.Context) {
	servers := c.runtime.Network.ListNodes(roster.RoleStorage, roster.RoleRelay)
	var quorum roster.NodeSet
	for timing.Sleep(ctx, contactCheckInterval) {
		if _, isHeld := c.getHeldAllocation(); !isHeld {
			continue
		}
		sample := sampleEachRole(slices.DeleteFunc(slices.Clone(servers), func(node roster.NodeID) bool { return !quorum[node] }))
		sampleCtx, cancel := context.WithTimeout(ctx, contactSampleTimeout)
		answered := c.pingServers(sampleCtx, sample, func(answered roster.NodeSet) bool { return len(answered) == len(sample) })
		if cancel(); len(sample) == 0 || len(answered) < len(sample) {
			c.health.contactCheckStart.Store(new(time.Now()))
			quorum = c.pingServers(ctx, servers, func(answered roster.NodeSet) bool { return c.runtime.Network.HasWitnessQuorum(answered.Has) })
			c.health.contactCheckStart.Store(nil)
		}
	}
}

func sampleEachRole(servers []roster.NodeID) []roster.NodeID {
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	counts := map[roster.Role]int{}
	return slices.DeleteFunc(servers, func(node roster.NodeID) bool {
		counts[node.Role]++
		return counts[node.Role] > contactSampleSize
	})
}

func (c *Candidate) pingServers(ctx context.Context, servers []roster.NodeID, isSufficient func(roster.NodeSet) bool) roster.NodeSet {
	return witness.Replication{
		Nodes: servers, Preferred: servers, IsSufficient: isSufficient,
		StoreAt: func(ctx context.Context, node roster.NodeID) error {
			// A backoff would outlast the return of the links, and a standby would find a vacancy.
			for !c.runtime.Mesh.IsConnected(node) && timing.Sleep(ctx, linkPollInterval) {
			}
			if err := sendPing(ctx, c.runtime.Mesh, node); !transport.HasCode(err, codeNotActive) && !errors.Is(err, transport.ErrBusy) {
				return err
			}
			return nil
		},
	}.Run(ctx)
}
