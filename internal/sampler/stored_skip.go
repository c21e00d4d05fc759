package sampler

import (
	"bytes"
	"encoding/binary"

	"github.com/baltra/dasnet/internal/base/wire"
)

// skipKey holds a SkipBacklog that waits for an entry. Its value names firstHeight and the highest followed block,
// so that it is void if the skip has taken effect, or a release that ignores the key has sampled since.
const skipKey, skipVersion = "skip", 2

func (s *Sampler) encodePendingSkip() []byte {
	var followedHeight uint64
	for _, b := range s.blocks {
		if b.status == StatusAvailable && !b.isRequested {
			followedHeight = max(followedHeight, b.height)
		}
	}
	value := binary.BigEndian.AppendUint64([]byte{skipVersion}, s.firstHeight)
	return wire.AppendChecksum(binary.BigEndian.AppendUint64(value, followedHeight))
}

// isSkipPending reports whether a restart must repeat a skip. It presumes that an entry works until it ignores a request.
func (s *Sampler) isSkipPending() bool {
	isUnanswered := s.entry.hasUnconfirmedSkip && s.isSilentFor(s.entry.connection, answerTimeout)
	return (s.shouldSkipBacklog || isUnanswered) && !s.isSkipImplicit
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
	if s.isSkipPending() && s.firstHeight > 0 {
		value = s.encodePendingSkip()
	}
	if bytes.Equal(value, s.storedSkip) {
		return nil
	}
	s.storedSkip = value
	return []Write{{skipKey, value}}
}
