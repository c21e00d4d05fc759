package frontend

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// reportDelay lets relays that fail together share one report. A node whose
// own connection showed the failure names its next entry meanwhile, and costs no write.
const reportDelay = 150 * time.Millisecond

// monitorTable holds the entry that each standby connection has named, and reports those that are down.
type monitorTable struct {
	relayCount int
	hasChanged chan struct{}

	mutex        sync.Mutex
	downRelays   wire.Bitmap
	entryIndices map[*client]int
}

func newMonitorTable(relayCount int) *monitorTable {
	return &monitorTable{relayCount: relayCount, hasChanged: make(chan struct{}, 1), entryIndices: map[*client]int{}}
}

func (f *Frontend) handleMonitor(c *client, entryIndex int) error {
	if entryIndex != lightproto.NoEntry && entryIndex >= f.monitors.relayCount {
		return fmt.Errorf("entryIndex %d out of range [0, %d)", entryIndex, f.monitors.relayCount)
	}
	f.monitors.set(c, entryIndex)
	return nil
}

func (t *monitorTable) set(c *client, entryIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entryIndex == lightproto.NoEntry {
		delete(t.entryIndices, c)
	} else if t.entryIndices[c] = entryIndex; t.downRelays.Has(entryIndex) {
		timing.SendSignal(t.hasChanged)
	}
}

func (t *monitorTable) update(getDownRelays func() wire.Bitmap) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if downRelays := getDownRelays(); !bytes.Equal(downRelays, t.downRelays) {
		t.downRelays = downRelays
		timing.SendSignal(t.hasChanged)
	}
}

func (t *monitorTable) getDownRelays() wire.Bitmap {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.downRelays
}

func (t *monitorTable) run(ctx context.Context) {
	for timing.WaitForSignal(ctx, t.hasChanged) && timing.Sleep(ctx, reportDelay) {
		t.reportDownEntries()
	}
}

// reportDownEntries keeps silent while most relays seem down, because this relay is then the one that is cut off.
func (t *monitorTable) reportDownEntries() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if 2*t.downRelays.Count() > t.relayCount {
		return
	}
	for c, entryIndex := range t.entryIndices {
		if t.downRelays.Has(entryIndex) {
			delete(t.entryIndices, c)
			c.queueMessages(&lightproto.EntryDown{EntryIndex: entryIndex, DownRelays: t.downRelays})
			c.outbox.StartFlush()
		}
	}
}
