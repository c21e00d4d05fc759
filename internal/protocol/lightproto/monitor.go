package lightproto

import (
	"math"

	"github.com/baltra/dasnet/internal/base/wire"
)

const typeEntryDown, typeMonitor messageType = 10, 41

// NoEntry, as Monitor.EntryIndex, cancels the connection's Monitor.
const NoEntry = math.MaxUint16

// Monitor names the node's entry to a standby, which sends one EntryDown if it finds that
// relay down, and otherwise nothing. The connection's next Monitor or Subscribe replaces it.
type Monitor struct{ EntryIndex int }

func (*Monitor) getType() messageType           { return typeMonitor }
func (m *Monitor) appendBody(dst []byte) []byte { return appendRelayIndex(m.EntryIndex, dst) }
func (m *Monitor) readBody(reader *wire.Reader) { m.EntryIndex = readRelayIndex(reader) }

// EntryDown answers and ends a Monitor.
type EntryDown struct {
	EntryIndex int
	// DownRelays is as in a Status, and keeps the node from failing over to another relay that is down.
	DownRelays wire.Bitmap
}

func (*EntryDown) getType() messageType { return typeEntryDown }

func (m *EntryDown) appendBody(dst []byte) []byte {
	return wire.AppendVariable(appendRelayIndex(m.EntryIndex, dst), m.DownRelays)
}

func (m *EntryDown) readBody(reader *wire.Reader) {
	*m = EntryDown{EntryIndex: readRelayIndex(reader), DownRelays: readDownRelays(reader)}
}
