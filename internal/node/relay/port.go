package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/transition"
	"github.com/baltra/dasnet/internal/transport/chainsync"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// Port is the port for light nodes that the relays of all epochs of one process share.
type Port struct {
	host    *service.Host
	options Options
	handler *lightlink.Handler
	listen  func(address string) (net.Listener, error)
	// opened is closed by open. A refused connection costs less than a handshake, and after an outage
	// every light node is dialing, so the port stays closed until a relay is ready.
	opened chan struct{}
	open   func()
}

// RunHost runs a relay in each epoch that lists it, until ctx ends. The caller closes host.
func RunHost(ctx context.Context, host *service.Host, options Options) error {
	port, err := NewPort(host, options)
	if err != nil {
		return err
	}
	return transition.Run(ctx, host, port.StartRelay, port.Run)
}

// Run runs a relay in one epoch until ctx ends.
func Run(ctx context.Context, runtime *service.Runtime, options Options) error {
	port, err := NewPort(runtime.Host, options)
	if err != nil {
		return err
	}
	tasks, err := port.StartRelay(runtime)
	if err != nil {
		return err
	}
	return runtime.Run(ctx, append(tasks, port.Run)...)
}

// Serve runs the relay until ctx ends, and calls serveClient for each light node's connection, also before the relay is ready.
func (r *Relay) Serve(ctx context.Context, options Options, serveClient func(lightlink.Conn)) error {
	port, err := NewPort(r.runtime.Host, options)
	if err != nil {
		return err
	}
	port.open()
	return r.runtime.Run(ctx, append(port.AddRelay(r, serveClient), port.Run)...)
}

// NewPort checks options, and that an address of the port is free.
func NewPort(host *service.Host, options Options) (_ *Port, err error) {
	p := &Port{host: host, options: options, opened: make(chan struct{})}
	p.open = sync.OnceFunc(func() { close(p.opened) })
	p.handler = frontend.NewPort(lightlink.HandlerOptions{
		CountDrop: host.CountDrop, ListLinks: p.listLinks, AcceptLink: p.acceptLink,
		GetLatestEpoch: func() uint32 { return host.Chain.GetProgress().LatestEpoch },
	})
	if p.listen, err = frontend.PrepareListener(host, options); err != nil {
		return nil, err
	}
	chain, _ := host.Chain.Get()
	probes, err := p.bindAddresses(new(service.AddressSet), chain, slog.New(slog.DiscardHandler))
	for _, probe := range probes {
		err = errors.Join(err, probe.Close())
	}
	return p, err
}

// StartRelay is the transition.StartFunc of a relay.
func (p *Port) StartRelay(runtime *service.Runtime) ([]service.Task, error) {
	r, err := New(runtime)
	if err != nil {
		return nil, err
	}
	return p.AddRelay(r, r.ServeClient), nil
}

// AddRelay returns the tasks of r, which call serveClient for each light node of its epoch.
func (p *Port) AddRelay(r *Relay, serveClient func(lightlink.Conn)) []service.Task {
	r.onReady = p.open
	r.frontend.SetMaxClientCount(p.options.MaxClientCount)
	return r.listTasks(func(ctx context.Context) error { return r.frontend.ServePort(ctx, p.handler, serveClient) })
}

func (p *Port) listLinks(afterEpoch uint32) (encoded [][]byte) {
	chain, _ := p.host.Chain.Get()
	for _, link := range chain.ListLinks(afterEpoch) {
		encoded = append(encoded, link.Encode())
	}
	return encoded
}

func (p *Port) acceptLink(encoded []byte) error {
	link, err := epoch.DecodeLink(encoded)
	if err != nil {
		return err
	}
	return p.host.Chain.AcceptOffer(chainsync.EncodeUpdate([]*epoch.Link{link}, chainsync.Start{}))
}

// bindAddresses listens on the addresses of this relay in chain that bound lacks.
func (p *Port) bindAddresses(bound *service.AddressSet, chain *epoch.Chain, logger *slog.Logger) ([]net.Listener, error) {
	var lightURLs []string
	for _, member := range p.host.ListOwnMembers(chain.Networks()) {
		lightURLs = append(lightURLs, member.LightURL)
	}
	if p.options.LightListenAddress != "" {
		lightURLs = []string{""} // Every URL has that address, also one in a link that light nodes have yet to offer.
	}
	return bound.Bind(lightURLs, func(lightURL string) (net.Listener, error) {
		address, err := frontend.GetListenAddress(lightURL, p.options)
		if err != nil {
			return nil, err
		}
		return p.listen(address)
	}, logger)
}

// Run serves light nodes until ctx ends.
func (p *Port) Run(ctx context.Context) error {
	servers, ctx := errgroup.WithContext(ctx)
	servers.Go(func() error {
		var bound service.AddressSet
		for opened := p.opened; ; {
			chain, changed := p.host.Chain.Get()
			// A relay that the latest known epoch does not list may never be ready, but it exchanges links with light nodes.
			if opened == nil || p.host.FindKey(chain.Latest()) == nil {
				listeners, err := p.bindAddresses(&bound, chain, p.host.Logger)
				if err != nil {
					return err
				}
				for _, listener := range listeners {
					servers.Go(func() error { return service.RunHTTPServer(ctx, p.host.NewServer(p.handler), listener) })
				}
			}
			select {
			case <-ctx.Done():
				return nil
			case <-changed:
			case <-opened:
				opened = nil
			}
		}
	})
	return servers.Wait()
}
