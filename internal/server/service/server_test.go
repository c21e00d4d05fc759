package service

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/transport/transporttest"
)

const (
	validRequest   = "GET / HTTP/1.1\r\nHost: test\r\n\r\n"
	upgradeRequest = "GET /upgrade HTTP/1.1\r\nHost: test\r\n\r\n"
)

// memoryServer is NewServer behind a quotaListener, on in-memory connections with chosen remote addresses.
type memoryServer struct {
	*transporttest.Listener
	t         *testing.T
	addresses chan string
	drops     chan string // the reasons passed to countDrop
}

type addressedConn struct {
	net.Conn
	tcpSocket
	address string
}

func (c addressedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.address)} }

func (addressedConn) CloseWrite() error { return nil }

func (s *memoryServer) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return addressedConn{Conn: conn, address: <-s.addresses}, nil
}

func upgradeOnRequest(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path != "/upgrade" {
		return
	}
	writer.WriteHeader(http.StatusSwitchingProtocols)
	if conn, _, err := http.NewResponseController(writer).Hijack(); err == nil {
		_, _ = io.Copy(io.Discard, conn)
		_ = conn.Close()
	}
}

func runServerTest(t *testing.T, maxConnectionCount int, test func(*testing.T, *memoryServer)) {
	synctest.Test(t, func(t *testing.T) {
		s := &memoryServer{Listener: transporttest.NewListener(), t: t, addresses: make(chan string, 4096), drops: make(chan string, 4096)}
		countDrop := func(reason string) { s.drops <- reason }
		server := newCountingServer(http.HandlerFunc(upgradeOnRequest), slog.New(slog.DiscardHandler), countDrop)
		listener := newQuotaListener(s, maxConnectionCount, countDrop)
		result := make(chan error)
		go func() { result <- RunHTTPServer(t.Context(), server, listener) }()
		t.Cleanup(func() {
			if err := <-result; err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second) // net/http delays the close after an error reply.
		})
		test(t, s)
	})
}

func (s *memoryServer) sendText(address, text string) net.Conn {
	s.addresses <- address
	conn, err := s.Dial(s.t.Context(), "", "")
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = conn.Close() })
	go func() { _, _ = io.WriteString(conn, text) }()
	synctest.Wait()
	return conn
}

// requireStatus takes an expectedStatus of 0 for a connection that is closed without a reply.
func (s *memoryServer) requireStatus(conn net.Conn, expectedStatus int) {
	s.t.Helper()
	status := 0
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
		status = response.StatusCode
		_ = response.Body.Close()
	}
	if status != expectedStatus {
		s.t.Fatalf("status is %d, expected %d", status, expectedStatus)
	}
}

func countOpenConnections(connections []net.Conn) (openCount int) {
	for _, conn := range connections {
		_ = conn.SetReadDeadline(time.Now())
		if _, err := conn.Read(nil); errors.Is(err, os.ErrDeadlineExceeded) {
			openCount++
		}
	}
	return openCount
}

func TestStalledRequestsAreBoundedAndOthersAreServed(t *testing.T) {
	for name, text := range map[string]string{
		"UnfinishedHead": "GET / HTTP/1.1\r\nHost: test\r\n",
		"UnsentBody":     "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\n\r\n",
	} {
		limits := map[string]int{"192.0.2.1": maxWaitingCountPerSource, "127.0.0.1": maxWaitingCount}
		for address, limit := range limits {
			t.Run(name+"From"+address, func(t *testing.T) {
				runServerTest(t, 16000, func(t *testing.T, s *memoryServer) {
					start := time.Now()
					var stalled []net.Conn
					for range maxWaitingCount + 100 {
						stalled = append(stalled, s.sendText(address, text))
					}
					s.requireStatus(s.sendText(address, validRequest), http.StatusOK)
					synctest.Wait() // The limit does not apply while a handler runs.
					openCount := countOpenConnections(stalled)
					if elapsed := time.Since(start); openCount > limit || elapsed > minWaitingAge {
						t.Errorf("%d stalled connections are open after %v, limit is %d", openCount, elapsed, limit)
					}
				})
			})
		}
	}
}

func TestUnfinishedHeadTimesOut(t *testing.T) {
	runServerTest(t, 1, func(t *testing.T, s *memoryServer) {
		start := time.Now()
		s.requireStatus(s.sendText("192.0.2.1", "GET / HTTP/1.1\r\n"), 0)
		if elapsed := time.Since(start); elapsed != requestTimeout {
			t.Errorf("connection closed after %v, expected %v", elapsed, requestTimeout)
		}
	})
}

func TestBurstOfSlowHandshakesFromProxyLosesNone(t *testing.T) {
	runServerTest(t, 2*maxWaitingCount, func(_ *testing.T, s *memoryServer) {
		var connections []net.Conn
		for range 2 * maxWaitingCount {
			conn := s.sendText("10.0.0.1", "")
			time.AfterFunc(minWaitingAge/2, func() { _, _ = io.WriteString(conn, upgradeRequest) })
			connections = append(connections, conn)
		}
		for _, conn := range connections {
			s.requireStatus(conn, http.StatusSwitchingProtocols)
		}
		s.requireStatus(s.sendText("10.0.0.1", upgradeRequest), 0)
	})
}

func TestProxyInSharedAddressSpaceHasNoQuota(t *testing.T) {
	for address, expectedCount := range map[string]int{
		"10.9.0.2": 300, "100.64.0.2": 300, "100.127.255.254": 300, "100.128.0.1": maxWaitingCountPerSource,
	} {
		runServerTest(t, 2048, func(t *testing.T, s *memoryServer) {
			var connections []net.Conn
			for range 300 {
				connections = append(connections, s.sendText(address, ""))
			}
			if count := countOpenConnections(connections); count != expectedCount || count+len(s.drops) != len(connections) {
				t.Errorf("%d connections from %s are open after %d counted drops, expected %d", count, address, len(s.drops), expectedCount)
			}
		})
	}
}

func TestPublicAddressHoldsAtMostItsShareOfConnections(t *testing.T) {
	const sourceQuota = 2 * minSourceConnectionCount
	runServerTest(t, sourceQuota*sourceShareDivisor, func(_ *testing.T, s *memoryServer) {
		var conn net.Conn
		for index := range sourceQuota {
			conn = s.sendText(fmt.Sprintf("2001:db8::%x", index), upgradeRequest)
			s.requireStatus(conn, http.StatusSwitchingProtocols)
		}
		s.requireStatus(s.sendText("2001:db8::ffff", upgradeRequest), 0)
		s.requireStatus(s.sendText("2001:db8:1::1", upgradeRequest), http.StatusSwitchingProtocols)
		_ = conn.Close()
		synctest.Wait()
		s.requireStatus(s.sendText("2001:db8::ffff", upgradeRequest), http.StatusSwitchingProtocols)
	})
}

func TestMalformedQueryIsRefusedOnEveryRoute(t *testing.T) {
	runServerTest(t, 16, func(t *testing.T, s *memoryServer) {
		for query, expectedStatus := range map[string]int{
			"header_hash=00;": http.StatusBadRequest,
			"header_hash=%zz": http.StatusBadRequest,
			"header_hash=00":  http.StatusOK,
		} {
			s.requireStatus(s.sendText("127.0.0.1", "GET /?"+query+" HTTP/1.1\r\nHost: test\r\n\r\n"), expectedStatus)
		}
		if len(s.drops) != 2 {
			t.Errorf("%d drops were counted, expected 2", len(s.drops))
		}
	})
}

func TestRequestsThatReachNoHandlerAreCounted(t *testing.T) {
	for text, expected := range map[string]string{
		validRequest: "", "": "", "invalid\r\n\r\n": "malformed_request", "GET / HTTP/1.1\r\n": "malformed_request",
		"GET /" + strings.Repeat("a", 2*maxRequestHeadSize): "malformed_request",
	} {
		runServerTest(t, 1, func(t *testing.T, s *memoryServer) {
			_, _ = io.Copy(io.Discard, s.sendText("127.0.0.1", text))
			synctest.Wait()
			var actual string
			for len(s.drops) > 0 {
				actual += <-s.drops
			}
			if actual != expected {
				t.Errorf("request %.40q: drop reason is %q, expected %q", text, actual, expected)
			}
		})
	}
}

func TestParseQueryOmitsNoParameter(t *testing.T) {
	for query, expected := range map[string]string{
		"hash=1;": "malformed", "hash=%zz": "malformed", "hash=1&hash=2": "occurs 2 times", "hsah=1": `"hsah"`,
	} {
		_, err := ParseQuery(httptest.NewRequest(http.MethodGet, "/?"+query, nil), "hash")
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("query %q: error is %v, expected it to contain %q", query, err, expected)
		}
	}
	parameters, err := ParseQuery(httptest.NewRequest(http.MethodGet, "/?hash=%31", nil), "hash")
	if err != nil || parameters.Get("hash") != "1" {
		t.Errorf("parameters are %v, error %v", parameters, err)
	}
}
