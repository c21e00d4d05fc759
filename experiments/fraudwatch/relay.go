//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// relay serves both designs with the product's listener, HTTP server and light link.
type relay struct {
	isRefusing                atomic.Bool
	handshakeCount, sentCount atomic.Int64

	// mutex also serializes writes, which do not block because every client keeps reading.
	mutex sync.Mutex
	links map[lightlink.Conn]struct{}
}

// runRelay serves until standard input ends.
func runRelay(ctx context.Context, design design) error {
	listener, err := service.Listen("127.0.0.1:0", math.MaxInt32, func(string) {})
	if err != nil {
		return err
	}
	datagrams, err := new(net.ListenConfig).ListenPacket(ctx, "udp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	network, key, err := generateNetwork("ws://" + listener.Addr().String())
	if err != nil {
		return err
	}
	public := endpoints{TCPAddress: listener.Addr().String(), UDPAddress: datagrams.LocalAddr().String()}
	public.NetworkFile, err = network.Encode()
	if err != nil {
		return err
	}
	if design.usesTLS {
		certificate, err := generateCertificate()
		if err != nil {
			return err
		}
		public.Certificate = certificate.Certificate[0]
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}})
	}
	r := &relay{links: make(map[lightlink.Conn]struct{})}
	status := &statusServer{key: key.Identity, sentCount: &r.sentCount}
	routes := http.NewServeMux()
	routes.Handle("/", r.wrapWithAdmission(lightlink.NewHandler(network, key, r.serveLink, lightlink.HandlerOptions{})))
	routes.Handle(statusPath, status)
	// A failed server makes the client's next request fail.
	go func() { _ = service.NewServer(routes, slog.Default()).Serve(listener) }()
	go status.serveDatagrams(datagrams, design.probe)
	return serveCommands(public, r)
}

// wrapWithAdmission refuses links before the upgrade and any public-key operation while isRefusing is set.
func (r *relay) wrapWithAdmission(links http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !r.isRefusing.Load() {
			links.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Retry-After", "1")
		writer.Header().Set("Connection", "close")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (r *relay) serveLink(conn lightlink.Conn) {
	r.handshakeCount.Add(1)
	for r.answerRequest(conn) == nil {
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.links, conn)
}

func (r *relay) answerRequest(conn lightlink.Conn) error {
	if _, err := conn.Read(); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.links[conn] = struct{}{}
	return r.sendMessage(conn, replySize)
}

func (r *relay) sendMessage(conn lightlink.Conn, size int) error {
	r.sentCount.Add(1)
	return conn.Write(make([]byte, size))
}

func (r *relay) executeCommand(c command) (counters, error) {
	r.isRefusing.Store(c.IsRefusing)
	if c.CollectsGarbage {
		runtime.GC()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var sendError error
	if c.BroadcastSize > 0 {
		for conn := range r.links {
			sendError = errors.Join(sendError, r.sendMessage(conn, c.BroadcastSize))
		}
	}
	current, err := readProcessCounters()
	current.LinkCount = len(r.links)
	current.HandshakeCount = int(r.handshakeCount.Load())
	current.SentCount = int(r.sentCount.Load())
	return current, errors.Join(sendError, err)
}
