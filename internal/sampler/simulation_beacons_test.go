package sampler

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

var chainStart = time.UnixMilli(1 << 40)

// getTokenChain returns the chain that every simulated relay uses from chainStart on.
var getTokenChain = sync.OnceValue(func() []lightproto.Token {
	tokens := make([]lightproto.Token, time.Hour/lightproto.BeaconInterval)
	for index := len(tokens) - 1; index > 0; index-- {
		tokens[index-1] = tokens[index].ComputePrevious()
	}
	return tokens
})

// beaconFeed is an entry's state since the node's last Audit.
type beaconFeed struct {
	witnesses []int
	sentAt    time.Time
	isSigned  bool
	// fraudCount is the number of claims in the last signed beacons.
	fraudCount int
}

func (s *simulation) sendBeacons(entryIndex int) {
	feed := s.feeds[entryIndex]
	if feed.sentAt = s.clock; s.ignoresAudits != nil && s.ignoresAudits(entryIndex) {
		feed.isSigned = false
		return
	}
	beacons := s.listBeacons(feed.witnesses, s.beaconDelay[entryIndex])
	if feed.isSigned && feed.fraudCount == len(s.claims.Frauds) {
		s.deliverMessage(entryIndex, newRenewals(beacons))
		return
	}
	feed.isSigned, feed.fraudCount = true, len(s.claims.Frauds)
	s.deliverMessage(entryIndex, s.signBeacons(beacons))
}

// listBeacons returns unsigned beacons of relayIndices, or of the first quorum if there are none.
func (s *simulation) listBeacons(relayIndices []int, age time.Duration) (beacons []lightproto.Beacon) {
	if len(relayIndices) == 0 {
		for relayIndex := range lightproto.GetBeaconQuorum(len(s.Network.Relays)) {
			relayIndices = append(relayIndices, relayIndex)
		}
	}
	stepCount := (s.clock.Sub(chainStart) - age) / lightproto.BeaconInterval
	for _, relayIndex := range relayIndices {
		beacon := s.claims
		beacon.RelayIndex, beacon.Time, beacon.Token = relayIndex, chainStart.Add(stepCount*lightproto.BeaconInterval), getTokenChain()[stepCount]
		beacons = append(beacons, beacon)
	}
	return beacons
}

func (s *simulation) signBeacons(beacons []lightproto.Beacon) *lightproto.Beacons {
	for index := range beacons {
		beacons[index].Sign(s.Network, s.getRelayKey(beacons[index].RelayIndex).Identity)
	}
	return &lightproto.Beacons{Beacons: beacons}
}

func newRenewals(beacons []lightproto.Beacon) *lightproto.Beacons {
	message := &lightproto.Beacons{}
	for _, beacon := range beacons {
		message.Renewals = append(message.Renewals, lightproto.Renewal{RelayIndex: beacon.RelayIndex, Token: beacon.Token})
	}
	return message
}
