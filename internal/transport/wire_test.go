package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/crypto/noisecipher"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// writeCounter is a connection that counts and discards writes.
type writeCounter struct {
	net.Conn
	writeCount int
}

func (*writeCounter) SetWriteDeadline(time.Time) error { return nil }

func (c *writeCounter) Write(data []byte) (int, error) {
	c.writeCount++
	return len(data), nil
}

// newDetachedLink returns a member link whose goroutines are not running.
func newDetachedLink(ctx context.Context, conn net.Conn) *link {
	s := &session{conn: conn, peer: roster.NodeID{Role: roster.RoleStorage}, sendCipher: noise.UnsafeNewCipherState(noisecipher.AESGCM, [32]byte{}, 0)}
	s.sendWindowSize, s.receiveWindowSize, s.records = minWindowSize, minWindowSize, newRecordReader(conn)
	shared := new(endpoint)
	shared.initialize(ctx, 1, roster.RoleStorage, new(counters), func(string) {})
	l := newLink(ctx, s, shared, newRequestPool(memberRequestLimits))
	l.writer.stop()
	l.bulk.handler.stop()
	l.keepaliveTimer.Stop()
	return l
}

// The vector is the example in docs/formats/transport.md.
func TestRecordPlaintextMatchesVector(t *testing.T) {
	l := newDetachedLink(t.Context(), nil)
	l.enqueueFrame(frameHeader{frameType: frameReply, priority: PriorityLow, kind: 40, requestID: 7}, []byte("ok"))
	l.enqueueFrame(frameHeader{frameType: frameMessage, kind: 16}, []byte("a"), []byte("bc"))
	const expected = "02100000000000000003616263" + "092800000007000000026f6b"
	if actual := hex.EncodeToString(l.fillRecord(nil, maxRecordPlaintext)); actual != expected {
		t.Errorf("plaintext is %s, expected %s", actual, expected)
	}
}

func TestQueuedFramesShareOneWrite(t *testing.T) {
	conn := new(writeCounter)
	l := newDetachedLink(t.Context(), conn)
	for _, size := range []int{177, 33_000, 33_000, 96} {
		l.enqueueFrame(frameHeader{frameType: frameMessage}, make([]byte, size))
	}
	if err := l.writeBatch(); err != nil || conn.writeCount != 1 || l.queues.getQueuedBytes() != 0 {
		t.Errorf("%d writes, %d bytes still queued, error %v", conn.writeCount, l.queues.getQueuedBytes(), err)
	}
}

func FuzzVerifyIdentity(f *testing.F) {
	network, keys := rostertest.NewNetwork(f, 6, 6)
	key := keys[roster.NodeID{Role: roster.RoleRelay, Index: 2}]
	encodeIdentity := func(signedData string) []byte {
		return slices.Concat(key.IdentityKey(), make([]byte, 8), ed25519.Sign(key.Identity, []byte(signedData)))
	}
	if peer, _, err := verifyIdentity(network, encodeIdentity("this session"), []byte("this session")); err != nil || peer.String() != "relay-2" {
		f.Fatalf("valid identity gave peer %v, error %v", peer, err)
	}
	otherNetwork, _ := rostertest.NewNetwork(f, 6, 6)
	if _, _, err := verifyIdentity(otherNetwork, encodeIdentity("this session"), []byte("this session")); err == nil {
		f.Fatal("an identity that is not in the roster was accepted")
	}
	f.Add(encodeIdentity("another session"))
	f.Add(encodeIdentity("this session")[:50])
	f.Fuzz(func(t *testing.T, identity []byte) {
		if peer, _, err := verifyIdentity(network, identity, []byte("this session")); peer != (roster.NodeID{}) || (err == nil) != (len(identity) == 0) {
			t.Errorf("identity %x gave peer %v, error %v", identity, peer, err)
		}
	})
}

func FuzzRecordReader(f *testing.F) {
	f.Add([]byte{0, 1, 7, 0, 0, 0xff, 0xff})
	f.Add(bytes.Repeat([]byte{9}, 10_000))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for _, source := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
			reader, remaining := newRecordReader(source), stream
			for record, err := reader.readRecord(noise.MaxMsgLen); err == nil; record, err = reader.readRecord(noise.MaxMsgLen) {
				var found bool
				if remaining, found = bytes.CutPrefix(remaining, setRecordLength(append([]byte{0, 0}, record...))); !found {
					t.Fatalf("record %x is not next in the stream", record)
				}
			}
			if len(remaining) >= 2 && len(remaining)-2 >= int(remaining[0])<<8|int(remaining[1]) {
				t.Fatalf("a complete record remains in %d unread bytes", len(remaining))
			}
		}
	})
}

func FuzzProcessRecord(f *testing.F) {
	const maxSize = 16
	for frameType := range frameDeferredRequest + 1 {
		f.Add(append(frameHeader{frameType: frameType, requestID: 1, size: 3}.appendTo(nil), 1), []byte{0, 2, 3})
	}
	f.Fuzz(func(t *testing.T, firstRecord, secondRecord []byte) {
		checkSize := func(_ roster.NodeID, payload []byte) error {
			if len(payload) > maxSize {
				t.Errorf("payload of %d bytes exceeds %d", len(payload), maxSize)
			}
			return nil
		}
		l := newDetachedLink(t.Context(), nil)
		l.endpoint.messageRoutes[0].Store(&messageRoute{maxSize: maxSize, handler: checkSize})
		l.endpoint.requestRoutes[0].Store(&requestRoute{RequestOptions{MaxSize: maxSize},
			func(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
				return payload, checkSize(from, payload)
			}})
		requestID, results := l.calls.add(maxSize, func(int) {})
		if l.processRecord(firstRecord) == nil {
			_ = l.processRecord(secondRecord)
		}
		l.endpoint.goroutines.Wait()
		l.calls.complete(requestID, callResult{})
		_ = checkSize(l.peer, (<-results).reply)
		if pendingCount := l.served.pool.pendingCount.Load(); pendingCount != 0 {
			t.Errorf("%d requests remain pending", pendingCount)
		}
	})
}

// remoteConn is a connection from address that records whether it was closed.
type remoteConn struct {
	net.Conn
	address  string
	isClosed bool
}

func (c *remoteConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.address)} }

func (c *remoteConn) Close() error {
	c.isClosed = true
	return nil
}

func TestHandshakeFloodEvictsOnlyItsOwnSource(t *testing.T) {
	const limit = 8
	handshakes, member := new(pendingHandshakes), &remoteConn{address: "192.0.2.1"}
	handshakes.add(member, limit)
	for range 100 {
		handshakes.add(&remoteConn{address: "192.0.2.2"}, limit)
	}
	if member.isClosed || len(handshakes.conns) != limit {
		t.Errorf("%d handshakes are pending, and the other source's is closed: %t", len(handshakes.conns), member.isClosed)
	}
}

func TestMessageBeyondTheWindowIsAProtocolViolation(t *testing.T) {
	l := newDetachedLink(t.Context(), nil)
	header := frameHeader{frameType: frameMessage, priority: PriorityLow, size: minWindowSize / 2}
	for index := range 3 {
		if _, err := l.admitFrame(header); (err != nil) != (index == 2) {
			t.Errorf("message %d of half a window: error %v", index, err)
		}
	}
}
