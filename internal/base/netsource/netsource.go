// Package netsource groups remote addresses for per-address quotas.
package netsource

import (
	"net"
	"net/netip"
)

// Source is an IPv4 address or an IPv6 /64. All other addresses share the zero Source.
type Source struct{ prefix netip.Prefix }

// FromAddress returns the Source that contains address.
func FromAddress(address net.Addr) Source { return Parse(address.String()) }

// Parse returns the Source that contains an address of the form host:port.
func Parse(address string) Source {
	addressPort, _ := netip.ParseAddrPort(address)
	ip := addressPort.Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64))
	return Source{prefix}
}

// sharedAddressSpace (RFC 6598) is not routed on the Internet. Overlay networks and container clusters use it.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// IsPublic is false for loopback, private, shared and link-local addresses, from which
// a reverse proxy connects on behalf of all its clients.
func (s Source) IsPublic() bool {
	address := s.prefix.Addr()
	return address.IsGlobalUnicast() && !address.IsPrivate() && !sharedAddressSpace.Contains(address)
}
