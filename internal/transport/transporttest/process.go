package transporttest

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/netem"
)

// Process is one of several meshes that may use the same key at once. No member dials it,
// and the Hub does not wait for its links.
type Process struct {
	*transport.Node
	hub      *Hub
	emulator *netem.Emulator
}

// JoinProcess returns a new, unstarted Process for id. Join must not be used for id afterwards.
func (h *Hub) JoinProcess(id roster.NodeID) *Process {
	h.mutex.Lock()
	h.unmanaged[id] = true
	h.mutex.Unlock()
	emulator := netem.NewEmulator()
	return &Process{hub: h, emulator: emulator, Node: requireValue(transport.NewNode(transport.Config{
		Network: h.network, Key: h.keys[id], Listener: NewListener(), Dial: emulator.WrapDial(h.newDialFunc(id)),
	}))}
}

// BlockLinks makes the links to peers carry no data, and unblocks the others. They stay open until they time out.
func (p *Process) BlockLinks(peers ...roster.NodeID) {
	links := map[string]netem.Link{}
	for _, peer := range peers {
		links[getAddress(peer)] = netem.Link{Send: netem.Direction{Blocked: true}, Receive: netem.Direction{Blocked: true}}
	}
	p.emulator.SetRules(netem.Rules{Targets: links})
}

// RedialAll dials the members without a link now.
func (p *Process) RedialAll() {
	for id := range p.hub.keys {
		p.Redial(id)
	}
}

// SetDelay sets the one-way delay of every link, and unblocks them.
func (p *Process) SetDelay(delay time.Duration) {
	links := map[string]netem.Link{}
	for peer := range p.hub.keys {
		links[getAddress(peer)] = netem.Link{Send: netem.Direction{Delay: delay}, Receive: netem.Direction{Delay: delay}}
	}
	p.emulator.SetRules(netem.Rules{Targets: links})
}
