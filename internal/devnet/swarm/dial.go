package swarm

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/linkability"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/transport/netem"
)

// newDialFunc returns the Dial of the member's current generation.
func (m *member) newDialFunc() netem.DialFunc {
	s, id := m.swarm, m.getID()
	// macOS assigns only 127.0.0.1 to its loopback interface.
	hasOwnAddress := strings.HasPrefix(s.host.Address, "127.") && runtime.GOOS != "darwin"
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		tcp := net.Dialer{KeepAlive: -1}
		if hasOwnAddress {
			tcp.LocalAddr = m.dialer.getAddress(m.Index)
		}
		if !m.isMalicious {
			s.dialCount.Add(1)
		}
		dialTime := history.Now()
		conn, err := tcp.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if err := s.connections.recordConnection(dialTime, id, conn); err != nil {
			s.recordFailure(m, err)
		}
		return m.dialer.trackConn(conn), nil
	}
	if timeout := s.Plan.Timeline.GetNATTimeout(m.Node); timeout > 0 {
		dial = netem.WrapDialWithNAT(dial, time.Duration(timeout))
	}
	if s.isEmulated {
		return s.injector.GetEndpoint(m.Node).WrapDial(dial)
	}
	return dial
}

// dialer holds a light node's source address and the connections that use it.
type dialer struct {
	mutex              sync.Mutex
	addressChangeCount int
	conns              map[net.Conn]struct{}
}

func (d *dialer) getAddress(lightIndex int) net.Addr {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &net.TCPAddr{IP: scenario.GetLightAddress(lightIndex, d.addressChangeCount).AsSlice()}
}

// changeAddress breaks the open connections if addressChangeCount is new.
func (d *dialer) changeAddress(addressChangeCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if addressChangeCount != d.addressChangeCount {
		d.addressChangeCount = addressChangeCount
		for conn := range d.conns {
			_ = conn.Close()
		}
	}
}

func (d *dialer) trackConn(conn net.Conn) net.Conn {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.conns == nil {
		d.conns = map[net.Conn]struct{}{}
	}
	d.conns[conn] = struct{}{}
	return trackedConn{conn, d}
}

type trackedConn struct {
	net.Conn
	dialer *dialer
}

func (c trackedConn) Close() error {
	c.dialer.mutex.Lock()
	delete(c.dialer.conns, c.Conn)
	c.dialer.mutex.Unlock()
	return c.Conn.Close()
}

// connectionLog records which light node opened each socket. A nil log records nothing.
type connectionLog struct{ file *os.File }

func openConnectionLog(config Config) (*connectionLog, error) {
	if !linkability.IsRecorded(config.Plan.Timeline) {
		return nil, nil
	}
	name := strings.Replace(scenario.ConnectionsFilePattern, "*", strconv.Itoa(config.SwarmIndex), 1)
	file, err := os.OpenFile(filepath.Join(config.HistoryDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open connection log: %w", err)
	}
	return &connectionLog{file}, nil
}

func (l *connectionLog) recordConnection(dialTime history.Time, id history.LightID, conn net.Conn) error {
	if l == nil {
		return nil
	}
	return json.NewEncoder(l.file).Encode(scenario.Connection{
		Time: dialTime, Light: id, LocalAddress: conn.LocalAddr().String(), RemoteAddress: conn.RemoteAddr().String(),
	})
}

func (l *connectionLog) Close() {
	if l != nil {
		_ = l.file.Close()
	}
}
