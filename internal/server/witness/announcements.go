package witness

import (
	"fmt"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// maxAnnouncementCount exceeds the number of blocks in flight.
const maxAnnouncementCount = 8 * header.HeightWindow

// Announcements holds the recent headers that are known to have a witness quorum. It is safe for concurrent use.
type Announcements struct {
	onWitnessed func(header.Hash)

	mutex   sync.Mutex
	entries []announcement // oldest first
}

type announcement struct {
	hash      header.Hash
	witnessed chan struct{}
}

// NewAnnouncements registers the handler of KindWitnessed on mesh. onWitnessed follows each call of MarkWitnessed, and must not block.
func NewAnnouncements(mesh transport.Mesh, onWitnessed func(header.Hash)) *Announcements {
	a := &Announcements{onWitnessed: onWitnessed}
	mesh.Handle(KindWitnessed, len(header.Hash{}), func(from roster.NodeID, payload []byte) error {
		if from.Role != roster.RoleProducer || len(payload) != len(header.Hash{}) {
			return fmt.Errorf("%d bytes from %s, expected the hash of a witnessed header from the producer", len(payload), from)
		}
		a.MarkWitnessed(header.Hash(payload))
		return nil
	})
	return a
}

// GetSignal returns a channel that is closed once the header with hash is witnessed.
func (a *Announcements) GetSignal(hash header.Hash) <-chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.getChannelLocked(hash)
}

// MarkWitnessed records that a witness quorum has the header with hash.
func (a *Announcements) MarkWitnessed(hash header.Hash) {
	a.mutex.Lock()
	if witnessed := a.getChannelLocked(hash); !timing.IsClosed(witnessed) {
		close(witnessed)
	}
	a.mutex.Unlock()
	a.onWitnessed(hash)
}

func (a *Announcements) getChannelLocked(hash header.Hash) chan struct{} {
	if index := slices.IndexFunc(a.entries, func(entry announcement) bool { return entry.hash == hash }); index >= 0 {
		return a.entries[index].witnessed
	}
	added := announcement{hash, make(chan struct{})}
	a.entries = append(a.entries[max(0, len(a.entries)+1-maxAnnouncementCount):], added)
	return added.witnessed
}
