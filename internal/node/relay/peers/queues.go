package peers

import (
	"math"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

// RankReplies makes a saturated link finish the oldest recent block first, and within one block the hop that is nearer to the
// light nodes. The replies of a failover would otherwise wait behind newer blocks at both hops. See transport.Mesh.SetRankFunc.
func RankReplies(kind transport.Kind, height uint64) uint64 {
	if kind == relayproto.KindEntryReplies {
		return 2 * height
	}
	return 2*height + 1
}

// AreMostLinksQueued reports whether over half of the relays' links each hold more than their share of
// totalSize bytes, in messages of up to maxRank. Peers that do not read therefore cannot hold up the others.
func (l *Links) AreMostLinksQueued(totalSize int, maxRank uint64) bool {
	queuedCount, connectedCount := 0, 0
	for relayIndex := range l.CountRelays() {
		if l.IsConnected(relayIndex) {
			if connectedCount++; l.Runtime.Mesh.GetQueuedSize(rounds.GetRelayID(relayIndex), maxRank) > totalSize/l.CountRelays() {
				queuedCount++
			}
		}
	}
	return 2*queuedCount > connectedCount
}

// HasQueuedReplies reports whether over totalSize bytes of recent replies are queued for the selected relays.
// Each counts only so far that a third of the relays cannot reach totalSize by not reading.
func (l *Links) HasQueuedReplies(totalSize int, isSelected func(relayIndex int) bool) bool {
	size, maxLinkSize := 0, totalSize/(l.CountRelays()/3+1)
	for relayIndex := range l.CountRelays() {
		if isSelected(relayIndex) {
			size += min(l.Runtime.Mesh.GetQueuedSize(rounds.GetRelayID(relayIndex), math.MaxUint64), maxLinkSize)
		}
	}
	return size > totalSize
}
