package netsource

import (
	"net"
	"net/url"
	"strings"
)

// IsLoopbackHost reports whether hostPort, whose port is optional, names localhost or a loopback address.
func IsLoopbackHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
