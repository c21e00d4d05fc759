//go:build !linux && !js

package lightlink

import "net"

// delayAcknowledgements leaves acknowledgements to the operating system.
func delayAcknowledgements(net.Conn) {}
