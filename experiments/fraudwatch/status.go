//go:build linux

package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const statusPath = "/status"

// statusServer is the relay's side of a stateless probe.
type statusServer struct {
	key       ed25519.PrivateKey
	sentCount *atomic.Int64

	mutex    sync.Mutex
	cached   []byte
	signedAt time.Time
}

func (s *statusServer) signStatus(prefix []byte) []byte {
	status := make([]byte, replySize, signedStatusSize)
	copy(status, prefix)
	return append(status, ed25519.Sign(s.key, status)...)
}

func (s *statusServer) getCachedStatus() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.signedAt) > statusLifetime {
		s.signedAt = time.Now()
		s.cached = s.signStatus(binary.BigEndian.AppendUint64(nil, uint64(s.signedAt.UnixMilli())))
	}
	return s.cached
}

// ServeHTTP closes the connection, because keeping it would make it a standing connection.
func (s *statusServer) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d", statusLifetime/time.Second))
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Connection", "close")
	s.sentCount.Add(1)
	_, _ = writer.Write(s.getCachedStatus())
}

func (s *statusServer) serveDatagrams(socket net.PacketConn, kind probeKind) {
	request := make([]byte, signedStatusSize)
	for {
		size, sender, err := socket.ReadFrom(request)
		if err != nil {
			return
		}
		if size < signedStatusSize {
			continue
		}
		var status []byte
		if kind == probeDatagramWithNonce {
			status = s.signStatus(request[:nonceSize])
		} else {
			status = s.getCachedStatus()
		}
		s.sentCount.Add(1)
		_, _ = socket.WriteTo(status, sender)
	}
}
