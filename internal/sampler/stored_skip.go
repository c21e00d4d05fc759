package sampler

import (
	"bytes"
	"encoding/binary"

	"github.com/baltra/dasnet/internal/base/wire"
)

// skipKey holds a SkipBacklog that waits for an entry. Its value names firstHeight,
// so that it is void if the skip has taken effect and the key was not deleted.
const skipKey, skipVersion = "skip", 1

func (s *Sampler) encodePendingSkip() []byte {
	return wire.AppendChecksum(binary.BigEndian.AppendUint64([]byte{skipVersion}, s.firstHeight))
}

// loadPendingSkip ignores an unreadable or damaged value, after which the node catches up.
func (s *Sampler) loadPendingSkip() {
	if s.storedSkip, _ = s.Store.Get(skipKey); bytes.Equal(s.storedSkip, s.encodePendingSkip()) {
		s.SkipBacklog()
	}
}

// TakeSkipWrites returns the write that brings the stored skip up to date, if any.
// Advance and Suspend include it, so only a suspended node needs the call.
func (s *Sampler) TakeSkipWrites() []Write {
	var value []byte
	if s.shouldSkipBacklog && s.firstHeight > 0 {
		value = s.encodePendingSkip()
	}
	// On demand, shouldSkipBacklog is always set, and that mode ends with the process.
	if s.isOnDemand || bytes.Equal(value, s.storedSkip) {
		return nil
	}
	s.storedSkip = value
	return []Write{{skipKey, value}}
}
