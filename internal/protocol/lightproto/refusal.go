package lightproto

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
)

// MaxRetryDelay bounds Refusal.RetryDelay.
const MaxRetryDelay = time.Minute

// RefusalReason says why a relay does not serve a node, and so where the node turns next.
type RefusalReason uint8

const (
	// RefusalNotReady means that the relay is catching up, or has too few working peers.
	RefusalNotReady RefusalReason = iota
	// RefusalFull means that the relay has its maximum number of subscribers.
	RefusalFull
	// RefusalBusy means that more nodes are joining than the relay admits per second. The relay
	// accepts a Subscribe on the same connection after the retry delay, so the node tries no other.
	RefusalBusy
	// RefusalDismissed ends a subscription, because the relay sheds load.
	RefusalDismissed
)

// Refusal declines a Subscribe or ends a subscription. The connection stays open.
type Refusal struct {
	// RetryDelay is a whole number of milliseconds.
	RetryDelay time.Duration
	Reason     RefusalReason
	// MayWait lets a node that every relay refuses as full keep this connection, on which it learns of frauds.
	MayWait bool
}

func (*Refusal) getType() messageType { return typeRefusal }

func (m *Refusal) appendBody(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(m.RetryDelay/time.Millisecond))
	return wire.AppendBool(append(dst, byte(m.Reason)), m.MayWait)
}

func (m *Refusal) readBody(reader *wire.Reader) {
	*m = Refusal{
		RetryDelay: time.Duration(reader.ReadUint16()) * time.Millisecond,
		Reason:     RefusalReason(reader.ReadUint8()), MayWait: reader.ReadBool(),
	}
	if m.RetryDelay > MaxRetryDelay || m.Reason > RefusalDismissed {
		reader.Fail(fmt.Errorf("retry delay %v and reason %d, expected at most %v and %d", m.RetryDelay, m.Reason, MaxRetryDelay, RefusalDismissed))
	}
}
