package dispersal

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// hasOnDisk reports whether a crash at this moment would leave the header of record in the ledger.
func (n *testNode) hasOnDisk(t *testing.T, record ledger.Record) bool {
	synctest.Wait()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(n.runtime.DataDirectory, "ledger"))))
	copied, err := ledger.Open(directory, ledger.Options{Retention: time.Hour})
	requireNoError(t, err)
	defer copied.Close()
	_, found := copied.Get(record.Header.Hash())
	return found
}

func TestConfirmationWaitsUntilAWitnessQuorumHasTheHeaderOnDisk(t *testing.T) {
	for name, returningIndex := range map[string]int{"fifth storage node": 4, "fourth relay": 8} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, func(t *testing.T, c *cluster) {
				record := c.certifyHeader(c.signHeader(1, 0)) // by storage nodes 0 to 3
				confirmHeader := func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
					defer cancel()
					return witness.NewClient(c.network, c.producer.Mesh, nil).Confirm(ctx, record.Header, record.Certificate)
				}
				for _, n := range c.nodes[4:9] {
					n.stop()
				}
				if err := confirmHeader(); err == nil || !strings.Contains(err.Error(), "storage-4, storage-5, or for 1 more of the relay") {
					t.Fatalf("with 4 storage nodes and 3 relays, error is %v, expected it to name the others", err)
				}
				stopped := c.nodes[returningIndex].runtime
				returned := c.startNode(stopped.Self, stopped.DataDirectory)
				<-returned.Ready() // Only a current storage node is a witness.
				requireNoError(t, confirmHeader())
				if !returned.hasOnDisk(t, record) {
					t.Errorf("%v confirmed a record that is not on its disk", stopped.Self)
				}
			})
		})
	}
}

// The first relay confirms the header and loses its disk before the fourth one starts.
func TestMixedWitnessQuorumHoldsTheHeaderAtOneMoment(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		record := c.certifyHeader(c.signHeader(1, 0)) // by storage nodes 0 to 3
		for _, n := range c.nodes[4:9] {
			n.stop()
		}
		result := make(chan error, 1)
		go func() {
			result <- witness.NewClient(c.network, c.producer.Mesh, nil).Confirm(t.Context(), record.Header, record.Certificate)
		}()
		time.Sleep(time.Second)
		c.nodes[9].stop()
		c.startNode(c.nodes[8].runtime.Self, t.TempDir())
		time.Sleep(4 * time.Second)
		if len(result) > 0 {
			t.Fatal("the header was confirmed, although at most 3 relays held it at any moment")
		}

		restarting := c.hub.Join(c.nodes[9].runtime.Self)
		defer restarting.Close()
		restarting.HandleRequest(witness.Kind, transport.RequestOptions{MaxSize: witness.MaxRequestSize},
			func(context.Context, roster.NodeID, []byte) ([]byte, error) {
				return witness.Reply{Version: witness.Version{Incarnation: rand.Uint64()}, Results: []witness.Result{witness.ResultDurable}}.Encode(), nil
			})
		restarting.Start()
		time.Sleep(4 * time.Second)
		if len(result) > 0 {
			t.Fatal("the header was confirmed by a relay that restarted after each of its replies")
		}
		c.startNode(c.nodes[7].runtime.Self, t.TempDir())
		requireNoError(t, <-result)
	})
}

// A relay that has stored the second header loses its disk, and catches up from servers that get the header only afterwards.
func TestOneRoundSufficesOnlyWhileNoServerCatchesUp(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		for _, n := range c.nodes[4:8] {
			n.stop()
		}
		time.Sleep(headersync.RequestTimeout)
		mesh := &gatedMesh{Mesh: c.producer.Mesh, isOpen: make(chan struct{})}
		client := witness.NewClient(c.network, mesh, nil)
		close(mesh.isOpen)
		for height, expectedCount := range []int32{2 * 8, 8, 8} {
			mesh.replyCount.Store(0)
			requireNoError(t, client.Confirm(t.Context(), c.signHeader(uint64(height+1), 0), nil))
			if synctest.Wait(); mesh.replyCount.Load() != expectedCount {
				t.Errorf("header %d took %d replies, expected %d", height+1, mesh.replyCount.Load(), expectedCount)
			}
		}
		first, record := c.nodes[8].runtime.Self, ledger.Record{Header: c.signHeader(4, 0)}
		mesh.exempt, mesh.isOpen = first, make(chan struct{})
		result := make(chan error, 1)
		go func() { result <- client.Confirm(t.Context(), record.Header, nil) }()
		synctest.Wait()
		c.nodes[8].stop()
		restarted := c.startNode(first, t.TempDir())
		<-restarted.Ready()
		close(mesh.isOpen)
		if requireNoError(t, <-result); !restarted.hasOnDisk(t, record) {
			t.Error("the quorum counts a relay that has caught up without the header")
		}
	})
}

// gatedMesh holds the requests to every server but exempt until isOpen is closed.
type gatedMesh struct {
	transport.Mesh
	exempt     roster.NodeID
	isOpen     chan struct{}
	replyCount atomic.Int32
}

func (m *gatedMesh) Request(ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	if to != m.exempt && m.IsConnected(to) {
		<-m.isOpen
	}
	reply, err := m.Mesh.Request(ctx, to, kind, payload, maxReplySize)
	if err == nil {
		m.replyCount.Add(1)
	}
	return reply, err
}

func TestHeadersThatArriveDuringARequestShareTheNextOne(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		mesh := &gatedMesh{Mesh: c.producer.Mesh, isOpen: make(chan struct{})}
		client := witness.NewClient(c.network, mesh, nil)
		time.AfterFunc(headersync.RequestTimeout, func() { close(mesh.isOpen) })
		requireNoError(t, client.Confirm(t.Context(), c.signHeader(7, 0), nil)) // The client learns each server's version.
		synctest.Wait()
		mesh.isOpen = make(chan struct{})
		mesh.replyCount.Store(0)
		var confirmations sync.WaitGroup
		for height := range uint64(5) {
			confirmations.Go(func() { requireNoError(t, client.Confirm(t.Context(), c.signHeader(height+1, 0), nil)) })
			synctest.Wait()
		}
		forged := c.signHeader(6, 0)
		forged.Height += 10
		confirmations.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			if client.Confirm(ctx, forged, nil) == nil {
				t.Error("a header with an invalid signature was confirmed")
			}
		})
		synctest.Wait()
		close(mesh.isOpen)
		if confirmations.Wait(); int(mesh.replyCount.Load()) > 2*len(c.nodes) {
			t.Errorf("5 headers took %d replies, expected at most 2 from each of %d servers", mesh.replyCount.Load(), len(c.nodes))
		}
	})
}

// A third of the storage nodes are down, so the receipt needs every other one.
func TestLateReceiptWaitsForASlowDisk(t *testing.T) {
	for _, flushDuration := range []time.Duration{600 * time.Millisecond, 3 * time.Second} {
		t.Run(flushDuration.String(), func(t *testing.T) {
			runCluster(t, 6, func(t *testing.T, c *cluster) {
				record := c.certifyHeader(c.commitBlock(1, 1000).header)
				for _, n := range c.nodes[4:6] {
					n.stop()
				}
				slow := c.nodes[0]
				slow.flushes.mutex.Lock()
				slow.flushes.flushLedger = func(ctx context.Context) error {
					time.Sleep(flushDuration)
					return slow.ledger.Flush(ctx)
				}
				slow.flushes.mutex.Unlock()
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				start, renewer := time.Now(), witness.NewRenewer(witness.NewClient(c.network, c.producer.Mesh, nil))
				requireNoError(t, renewer.Renew(ctx, record.Header, record.Certificate, func() { t.Error("storage nodes lack shards") }))
				if elapsed := time.Since(start); elapsed < flushDuration {
					t.Errorf("the renewal ended after %v, before the flush of %v", elapsed, flushDuration)
				}
			})
		})
	}
}

func TestWitnessReplyChangesOnlyWithARestart(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		payload, server := witness.Request{Headers: []header.Header{c.signHeader(1, 0)}}.Encode(), c.nodes[0].runtime
		requestIncarnation := func() string {
			reply, err := c.producer.Mesh.Request(t.Context(), server.Self, witness.Kind, payload, witness.MaxReplySize)
			requireNoError(t, err)
			return string(reply)
		}
		first, second := requestIncarnation(), requestIncarnation()
		c.nodes[0].stop()
		<-c.startNode(server.Self, server.DataDirectory).Ready()
		if third := requestIncarnation(); first != second || second == third {
			t.Errorf("incarnations are %x, %x and %x, expected only the last one to differ", first, second, third)
		}
	})
}

func TestServersRestartWithAThirdOfEachRoleDownWhileEnoughAreCurrent(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		storage, relays := slices.Clone(c.nodes[:4]), slices.Clone(c.nodes[8:])
		for _, n := range c.nodes[4:8] {
			n.stop()
		}
		for _, step := range []struct {
			storageCount, relayCount int
			expected                 bool
		}{{1, 4, true}, {4, 1, true}, {2, 2, false}} {
			time.Sleep(headersync.RequestTimeout)
			groups := [][]*testNode{storage[:step.storageCount], relays[:step.relayCount]}
			for _, n := range slices.Concat(groups...) {
				n.stop()
			}
			for _, group := range groups {
				for index, n := range group {
					group[index] = c.startNode(n.runtime.Self, n.runtime.DataDirectory)
				}
			}
			time.Sleep(2 * headersync.RequestTimeout)
			if actual := storage[0].IsCaughtUp(); actual != step.expected || !relays[0].IsCaughtUp() {
				t.Fatalf("after restarting %d storage nodes and %d relays, IsCaughtUp is %t and %t, expected %t and true",
					step.storageCount, step.relayCount, actual, relays[0].IsCaughtUp(), step.expected)
			}
		}
	})
}

func TestCatchUpFindsOldHeightsThatOnlyOnePeerHas(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const head = 2 * headersync.TipHeightCount
		stopped, ids := c.excludeNodes(1)
		stopped[0].stop()
		for height := 1; height <= head; height++ {
			record := c.certifyHeader(c.signHeader(uint64(height), 0))
			for index, n := range c.nodes {
				if height == index+1 || height > len(c.nodes) {
					_, _, err := n.ledger.Merge(record, nil)
					requireNoError(t, err)
				}
			}
		}
		n := c.startNode(ids[0], t.TempDir())
		<-n.Ready()
		if count := n.countRecords(); count != head {
			t.Errorf("the node is caught up with %d of %d records", count, head)
		}
	})
}
