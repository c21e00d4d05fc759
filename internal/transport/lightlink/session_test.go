//go:build !js

package lightlink

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// sharedRelay serves the epochs 1 and 2 with one link key, and epoch 3 with another.
type sharedRelay struct {
	*testRelay
	handler *Handler
	dialers map[uint32]*Dialer
}

func runSharedTest(t *testing.T, test func(t *testing.T, r *sharedRelay, client, server Conn)) {
	synctest.Test(t, func(t *testing.T) {
		r, listener := &sharedRelay{dialers: map[uint32]*Dialer{}}, transporttest.NewListener()
		r.testRelay = startRelay(t, listener, listener.Dial, func(h *Handler) { r.handler = h })
		_, otherKeys := rostertest.NewNetwork(t, 6, 6)
		for number := uint32(2); number <= 4; number++ {
			network := *r.network
			network.Epoch = number
			if r.dialers[number] = r.dialer.WithNetwork(&network); number < 4 {
				r.handler.AddEpoch(&network, otherKeys[roster.NodeID{Role: roster.RoleRelay, Index: 1}], r.handler.endpoints[0].serve)
			}
		}
		r.handler.endpoints[1].linkKey = r.handler.endpoints[0].linkKey
		client, server := r.connect(t)
		test(t, r, client, server)
	})
}

// openSecond reads on server meanwhile, as a relay does.
func (r *sharedRelay) openSecond(t *testing.T, client, server Conn) (secondClient, secondServer Conn) {
	var reader sync.WaitGroup
	reader.Go(func() { _, _ = server.Read() })
	secondClient, err := r.dialers[2].OpenSession(t.Context(), client)
	requireError(t, err, nil)
	t.Cleanup(func() { _ = secondClient.Close() })
	requireError(t, client.Write(nil), nil)
	reader.Wait()
	return secondClient, <-r.accepted
}

func TestSessionsShareAConnectionUntilTheLastOneEnds(t *testing.T) {
	for closedIndex := range 4 {
		runSharedTest(t, func(t *testing.T, r *sharedRelay, client, server Conn) {
			secondClient, secondServer := r.openSecond(t, client, server)
			ends := []Conn{client, server, secondClient, secondServer}
			var transfers sync.WaitGroup
			for index, end := range ends {
				transfers.Go(func() {
					for _, size := range []int{0, index, MaxUplinkSize - index} {
						requireTransfer(t, end, ends[index^1], size)
					}
				})
			}
			transfers.Wait()

			requireError(t, ends[closedIndex^1].Write([]byte("in flight")), nil)
			_ = ends[closedIndex].Close()
			_, err := ends[closedIndex^1].Read()
			requireError(t, err, errClosedByPeer)
			requireError(t, ends[closedIndex].Write(nil), net.ErrClosed)
			for range 2 {
				requireTransfer(t, ends[closedIndex^2], ends[closedIndex^3], 10)
				requireTransfer(t, ends[closedIndex^3], ends[closedIndex^2], 10)
			}

			_ = ends[closedIndex^2].Close()
			if _, err = ends[closedIndex^3].Read(); err == nil || err == errClosedByPeer { //nolint:errorlint // It is not wrapped.
				t.Errorf("the read after the last session's end returns %v, expected the end of the connection", err)
			}
			r.requireDrops(t)
		})
	}
}

func TestRefusedSessionLeavesTheOthers(t *testing.T) {
	runSharedTest(t, func(t *testing.T, r *sharedRelay, client, server Conn) {
		requireRefusals := func(dialers ...*Dialer) {
			for _, dialer := range dialers {
				_, err := dialer.OpenSession(t.Context(), client)
				requireError(t, err, errClosedByPeer)
			}
		}
		go func() { _, _ = server.Read() }()
		requireRefusals(r.dialers[3], r.dialers[4])
		requireError(t, client.Write(nil), nil)
		synctest.Wait()
		secondClient, secondServer := r.openSecond(t, client, server)
		requireRefusals(r.dialer, r.dialers[2])
		for range controlID {
			_, _ = r.dialers[4].OpenSession(t.Context(), client)
		}
		_, err := r.dialers[4].OpenSession(t.Context(), client)
		requireErrorText(t, err, "all session IDs")
		requireTransfer(t, client, server, 10)
		requireTransfer(t, secondServer, secondClient, 10)
	})
}

func TestUnansweredOpenClosesTheConnection(t *testing.T) {
	runSharedTest(t, func(t *testing.T, r *sharedRelay, client, server Conn) {
		go func() { _, _ = io.Copy(io.Discard, getStream(server).conn) }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := r.dialers[2].OpenSession(ctx, client)
		requireError(t, err, net.ErrClosed)
		_, err = r.dialers[2].OpenSession(t.Context(), client)
		requireError(t, err, context.DeadlineExceeded)
		_, err = client.Read()
		requireError(t, err, context.DeadlineExceeded)
	})
}

func TestSharedConnectionKeepsEachSessionsLimits(t *testing.T) {
	for expected, misbehave := range map[string]func(secondClient Conn, secondServer *session){
		"exceeds the limit": func(_ Conn, s *session) { _ = s.Write(make([]byte, MaxStandbySize+1)) },
		"is not open": func(c Conn, s *session) {
			_ = c.Close()
			synctest.Wait()
			for s.conn.writeMessage(s.id, nil) == nil {
				synctest.Wait()
			}
		},
		"operation 1":     func(_ Conn, s *session) { _ = s.writeMessage(controlID, []byte{operationAccept, s.id}) },
		"operation 0":     func(_ Conn, s *session) { _ = s.writeMessage(controlID, []byte{operationOpen, s.id}) },
		"control message": func(_ Conn, s *session) { _ = s.writeMessage(controlID, nil) },
	} {
		runSharedTest(t, func(t *testing.T, r *sharedRelay, client, server Conn) {
			secondClient, secondServer := r.openSecond(t, client, server)
			secondClient.SetReadLimit(MaxStandbySize)
			go misbehave(secondClient, secondServer.(*session))
			_, err := client.Read()
			requireErrorText(t, err, expected)
		})
	}
}
