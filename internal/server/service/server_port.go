package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// AddressSet holds the addresses of one kind that a server has tried to bind. Its zero value is empty.
type AddressSet struct {
	tried   map[string]bool
	isBound bool
}

// Bind calls listen for each of addresses that is new. It fails only if no address of the set is bound, and otherwise
// logs the failures, because a server that moves has an address on another machine.
func (s *AddressSet) Bind(addresses []string, listen func(string) (net.Listener, error), logger *slog.Logger) (listeners []net.Listener, _ error) {
	if s.tried == nil {
		s.tried = map[string]bool{}
	}
	var failures []error
	for _, address := range addresses {
		if s.tried[address] {
			continue
		}
		s.tried[address] = true
		if listener, err := listen(address); err != nil {
			failures = append(failures, err)
		} else {
			listeners, s.isBound = append(listeners, listener), true
		}
	}
	if !s.isBound {
		return nil, errors.Join(failures...)
	}
	for _, err := range failures {
		logger.Warn("one of this server's addresses is not served", "error", err)
	}
	return listeners, nil
}

// BindAddresses binds Config.ListenAddress, or else this server's address in each of networks; see AddressSet.Bind.
// Calls of it, AcceptLinks and Close must not overlap.
func (h *Host) BindAddresses(networks ...*roster.Network) error {
	addresses := []string{h.ListenAddress}
	if h.ListenAddress == "" {
		addresses = nil
		for _, member := range h.ListOwnMembers(networks) {
			addresses = append(addresses, member.Address)
		}
	}
	listeners, err := h.addresses.Bind(addresses, h.listen, h.Logger)
	h.pendingListeners = append(h.pendingListeners, listeners...)
	return err
}

// ListOwnMembers returns this server's entry in each of networks that has one.
func (h *Host) ListOwnMembers(networks []*roster.Network) (members []roster.Member) {
	for _, network := range networks {
		if key := h.FindKey(network); key != nil {
			id, _ := network.FindNode(key.IdentityKey())
			member, _ := network.GetMember(id)
			members = append(members, member)
		}
	}
	return members
}

func (h *Host) listen(address string) (listener net.Listener, err error) {
	if h.Listen != nil {
		listener, err = h.Listen(address)
	} else {
		// Links send their own keepalives.
		listenConfig := net.ListenConfig{KeepAlive: -1}
		listenConfig.SetMultipathTCP(false)
		listener, err = listenConfig.Listen(context.Background(), "tcp", address)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot accept server links on %s: %w", address, err)
	}
	if h.WrapListener != nil {
		listener = h.WrapListener(listener)
	}
	return listener, nil
}

// AcceptLinks serves the addresses that BindAddresses has bound.
func (h *Host) AcceptLinks() {
	for _, listener := range h.pendingListeners {
		h.Logger.Info("server started", "network", h.Network.Name, "listen", listener.Addr().String(), "http", h.HTTPAddress)
		h.Port.Serve(listener)
	}
	h.pendingListeners = nil
}

// newMemberDial returns a Dial that reaches each member of network at its address in the latest epoch that lists it, unless it is lost.
func (h *Host) newMemberDial(network *roster.Network) transport.DialFunc {
	dial := h.Dial
	if dial == nil {
		dial = transport.DialTCP
	}
	return func(ctx context.Context, protocol, address string) (_ net.Conn, err error) {
		if chain, _ := h.Chain.Get(); chain.Latest().Epoch != network.Epoch {
			if address, err = chain.ResolveAddress(network, address); err != nil {
				return nil, err
			}
		}
		return dial(ctx, protocol, address)
	}
}
