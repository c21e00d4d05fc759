package adversary

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

var attackedHeader = header.Header{
	Height: 7, Commitment: square.Commitment{BlockLength: 1}, Signature: [64]byte{1, 2, 3, 63: 4},
}

// recordingConn records the initial of the type of each written message.
type recordingConn struct {
	lightlink.Conn
	initials string
	last     lightproto.Message
}

func (c *recordingConn) Write(data []byte) error {
	return lightproto.Decode(slices.Clone(data), func(message lightproto.Message) error {
		c.last = message
		c.initials += strings.TrimPrefix(fmt.Sprintf("%T", message), "*lightproto.")[:1]
		return nil
	})
}

// connectClients adds subscribers. It must run in a synctest bubble.
func connectClients(t *testing.T, entry *colludingEntry, count int) {
	for range count {
		go entry.serveClient(&recordingConn{}, func(lightlink.Conn) { <-t.Context().Done() })
		synctest.Wait()
	}
	for _, conn := range entry.listConns() {
		conn.hints.Store(new(encodeMessages(&lightproto.Hints{})))
	}
}

// broadcastBlock writes an Announcement, Replies and a Status as the honest entry would.
func broadcastBlock(t *testing.T, entry *colludingEntry) {
	for _, conn := range entry.listConns() {
		writeMessages(t, conn, &lightproto.Announcement{Header: attackedHeader},
			&lightproto.Replies{HeaderHash: attackedHeader.Hash()}, &lightproto.Status{})
	}
}

func writeMessages(t *testing.T, conn *filteredConn, messages ...lightproto.Message) {
	t.Helper()
	if err := conn.Write(encodeMessages(messages...)); err != nil {
		t.Fatal(err)
	}
}

func checkReceived(t *testing.T, entry *colludingEntry, expected ...string) {
	t.Helper()
	synctest.Wait()
	var received []string
	for _, conn := range entry.listConns() {
		conn.writeMutex.Lock()
		received = append(received, conn.Conn.(*recordingConn).initials)
		conn.writeMutex.Unlock()
	}
	if !slices.Equal(received, expected) {
		t.Errorf("clients received %q, expected %q", received, expected)
	}
}

func TestEntryDisclosesOnlyToAudience(t *testing.T) {
	for _, test := range []struct {
		audience      string
		isTargetEntry bool
		expected      []string // The last client connects after the block.
	}{
		{attack.AudienceOneEntry, true, []string{"ARS", "ARS", "ARS", "ARS", "ARS"}},
		{attack.AudienceOneEntry, false, []string{"AS", "AS", "AS", "AS", "AS"}},
		{attack.AudienceVictim, true, []string{"ARS", "AS", "AS", "AS", "AS"}},
		{attack.AudienceLateJoiners, false, []string{"AS", "AS", "AS", "AS", "ARS"}},
		{attack.AudienceHeaderToFew, false, []string{"ARS", "ARS", "ARS", "S", "S"}},
	} {
		t.Run(test.audience, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				entry := &colludingEntry{isTargetEntry: test.isTargetEntry}
				connectClients(t, entry, 4)
				entry.restrictAudience(t.Context(), attackedHeader.Hash(), test.audience)
				connectClients(t, entry, 1)
				broadcastBlock(t, entry)
				checkReceived(t, entry, test.expected...)
			})
		})
	}
}

func TestEntryConcealsBlockUntilAttackEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry := &colludingEntry{}
		connectClients(t, entry, 3)
		ctx, cancel := context.WithCancel(t.Context())
		entry.concealBlock(ctx, attackedHeader)
		broadcastBlock(t, entry)
		checkReceived(t, entry, "ARS", "S", "")
		cancel()
		broadcastBlock(t, entry)
		checkReceived(t, entry, "ARSARS", "SARS", "ARS")
	})
}

func TestEntryDeliversDelayedBlockWhenAttackEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry := &colludingEntry{}
		connectClients(t, entry, 2)
		ctx, cancel := context.WithCancel(t.Context())
		entry.delayBlock(ctx, attackedHeader.Hash())
		broadcastBlock(t, entry)
		checkReceived(t, entry, "ARS", "S")
		cancel()
		checkReceived(t, entry, "ARS", "SAR")
	})
}

func TestEntryConcealsOnlyTheAttackedFraud(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry := &colludingEntry{}
		connectClients(t, entry, 1)
		entry.concealBlock(t.Context(), attackedHeader)
		conn := entry.listConns()[0]
		writeMessages(t, conn,
			&lightproto.FraudNotice{HeaderHash: attackedHeader.Hash(), ProofSize: 1},
			&lightproto.FraudNotice{ProofSize: 1}, &lightproto.Status{})
		checkReceived(t, entry, "FS")
		status := conn.Conn.(*recordingConn).last.(*lightproto.Status)
		if min(status.Head, status.Delivered, status.Pruned) <= attackedHeader.Height {
			t.Errorf("status %+v, expected heights above %d", status, attackedHeader.Height)
		}
	})
}

func TestEntryForgesHintsUntilAttackEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry := &colludingEntry{}
		connectClients(t, entry, 1)
		conn := entry.listConns()[0]
		checkHints := func(expected ...onion.Incarnation) {
			t.Helper()
			synctest.Wait()
			hints := conn.Conn.(*recordingConn).last.(*lightproto.Hints)
			if !slices.Equal(hints.Incarnations, expected) {
				t.Errorf("incarnations %v, expected %v", hints.Incarnations, expected)
			}
		}
		writeMessages(t, conn, &lightproto.Hints{Incarnations: []onion.Incarnation{7, 8}})
		ctx, cancel := context.WithCancel(t.Context())
		entry.forgeHints(ctx, []roster.NodeID{{Role: roster.RoleRelay, Index: 1}})
		checkHints(7, 0)
		cancel()
		checkHints(7, 8)
	})
}

func TestStandbyForgesReportsAndWeights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry := &colludingEntry{}
		connectClients(t, entry, 2)
		relays := serverSet{honest: []roster.NodeID{{Role: roster.RoleRelay, Index: 1}}, colluding: []roster.NodeID{{Role: roster.RoleRelay}}}
		conns := entry.listConns()
		for entryIndex, conn := range conns {
			conn.monitor.Store(&lightproto.Monitor{EntryIndex: entryIndex})
		}
		entry.reportRelaysDown(t.Context(), relays)
		time.Sleep(3 * falseReportInterval)
		synctest.Wait()
		ofColluder, ofHonest := conns[0].Conn.(*recordingConn), conns[1].Conn.(*recordingConn)
		if strings.Contains(ofColluder.initials, "E") || strings.Count(ofHonest.initials, "E") != 1 {
			t.Errorf("the clients received %q and %q, expected one EntryDown for the second", ofColluder.initials, ofHonest.initials)
		}
		entry.forgeWeights(t.Context(), relays)
		synctest.Wait()
		writeMessages(t, conns[0], &lightproto.Hints{Incarnations: []onion.Incarnation{7, 8}})
		if weights := ofColluder.last.(*lightproto.Hints).Weights; !slices.Equal(weights, []uint8{lightproto.FullWeight, 1}) {
			t.Errorf("the weights are %v, expected the full one only for the colluder", weights)
		}
	})
}
