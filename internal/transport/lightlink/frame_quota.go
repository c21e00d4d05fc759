//go:build !js

package lightlink

import (
	"fmt"
	"time"

	"github.com/gobwas/ws"
)

// An overhead frame costs a read, but no quota on messages sees it. Proxies and browsers send a few per minute.
const (
	maxOverheadFrameCount = 64
	frameQuotaWindow      = 10 * time.Second
	// minFragmentSize is the size below which a fragment in the middle of a message is an overhead frame.
	minFragmentSize = 256
)

var errFrameQuota = fmt.Errorf("more than %d WebSocket control frames or fragments under %d bytes arrived within %v",
	maxOverheadFrameCount, minFragmentSize, frameQuotaWindow)

// frameQuota counts the overhead frames of one connection.
type frameQuota struct {
	windowStart time.Time
	frameCount  int
}

// chargeFrame takes the header of a control frame or a continuation frame.
func (q *frameQuota) chargeFrame(header ws.Header) error {
	if header.OpCode == ws.OpContinuation && (header.Fin || header.Length >= minFragmentSize) {
		return nil
	}
	if time.Since(q.windowStart) >= frameQuotaWindow {
		*q = frameQuota{windowStart: time.Now()}
	}
	if q.frameCount++; q.frameCount > maxOverheadFrameCount {
		return errFrameQuota
	}
	return nil
}
