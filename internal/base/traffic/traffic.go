// Package traffic counts the messages, packets and bytes of a set of links.
package traffic

import (
	"math"
	"strconv"
	"sync/atomic"
)

// MaxPacketSize is the size in bytes at which a transfer counts as another packet.
const MaxPacketSize = 60_000

// The last elements of the names of a Flow's totals. The other totals end with the number of a kind.
const (
	NamePackets = "packets"
	NameBytes   = "bytes"
)

// Counter holds both directions of a set of links. The zero value is ready for concurrent use.
type Counter struct{ Sent, Received Flow }

// Flow is one direction of a Counter.
type Flow struct {
	messageCounts          [math.MaxUint8 + 1]atomic.Uint64
	packetCount, byteCount atomic.Uint64
}

// AddMessage counts one message of kind. Its bytes count in the transfer that carries it.
func (f *Flow) AddMessage(kind uint8) { f.messageCounts[kind].Add(1) }

// AddTransfer counts size bytes that were written, or that arrived, together.
func (f *Flow) AddTransfer(size int) {
	f.packetCount.Add(uint64((size + MaxPacketSize - 1) / MaxPacketSize))
	f.byteCount.Add(uint64(size))
}

// GetByteCount returns the total size of all transfers.
func (f *Flow) GetByteCount() uint64 { return f.byteCount.Load() }

// AddTotals stores each non-zero total under a name such as "LINK/sent/packets" or "LINK/received/35".
// A nil Counter has none.
func (c *Counter) AddTotals(totals map[string]uint64, link string) {
	if c != nil {
		c.Sent.addTotals(totals, link+"/sent/")
		c.Received.addTotals(totals, link+"/received/")
	}
}

func (f *Flow) addTotals(totals map[string]uint64, prefix string) {
	if packetCount := f.packetCount.Load(); packetCount > 0 {
		totals[prefix+NamePackets], totals[prefix+NameBytes] = packetCount, f.byteCount.Load()
	}
	for kind := range f.messageCounts {
		if count := f.messageCounts[kind].Load(); count > 0 {
			totals[prefix+strconv.Itoa(kind)] = count
		}
	}
}
