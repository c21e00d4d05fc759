package sampler

import (
	"bytes"
	"encoding/binary"

	"github.com/baltra/dasnet/internal/base/wire"
)

// skipKey holds a SkipBacklog that waits for an entry. Its value names firstHeight and the highest followed block,
// so that it is void if the skip has taken effect, or a release that ignores the key has sampled since.
const skipKey, skipVersion = "skip", 2

// externalChanges holds what another node has changed in the store during a suspension, and this one has not adopted.
// The next start compares a stored skip with the store, and not with this node's memory.
type externalChanges struct {
	firstHeight uint64 // From progressKey, or 0 once this node has overwritten it.
	deletedKeys map[string]bool
}

// loadExternalChanges ignores an unreadable or damaged progress, after which a stored skip may be void.
func (s *Sampler) loadExternalChanges(storedKeys []string) {
	s.external = externalChanges{deletedKeys: map[string]bool{}}
	for hash, b := range s.blocks {
		if b.status == StatusAvailable {
			s.external.deletedKeys[getBlockKey(hash)] = true
		}
	}
	for _, key := range storedKeys {
		delete(s.external.deletedKeys, key)
	}
	progress, _ := s.Store.Get(progressKey)
	if firstHeight, _, err := decodeProgress(progress); err == nil && firstHeight > s.firstHeight {
		s.external.firstHeight = firstHeight
	}
	if value, err := s.Store.Get(skipKey); err == nil && !bytes.Equal(value, s.storedSkip) && s.isSkipPending() {
		s.storedSkip = []byte{0} // No valid value, so TakeSkipWrites returns a write.
	}
}

func (s *Sampler) encodePendingSkip() []byte {
	var followedHeight uint64
	for _, b := range s.blocks {
		isDeleted := b.height < s.external.firstHeight && s.external.deletedKeys[getBlockKey(b.hash)]
		if b.status == StatusAvailable && !b.isRequested && !isDeleted {
			followedHeight = max(followedHeight, b.height)
		}
	}
	value := binary.BigEndian.AppendUint64([]byte{skipVersion}, max(s.firstHeight, s.external.firstHeight))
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

// HasSkip reports whether a skip is pending or stored. Without one, TakeSkipWrites returns nothing even after ReloadStore.
func (s *Sampler) HasSkip() bool { return s.isSkipPending() || s.storedSkip != nil }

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
