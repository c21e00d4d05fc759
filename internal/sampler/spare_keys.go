package sampler

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// maxSpareKeyCount usually leaves a key for each class after a third of the relays fail.
	maxSpareKeyCount = 2 * onion.ClassCount
	// spareKeyInterval spreads the keys that replace those of a failover over minutes.
	spareKeyInterval = 8 * time.Second
)

// spareKeys are for random relays, which have been sent an onion.Preparation.
// Both ends compute them while idle, so that a failover waits for neither.
type spareKeys []onion.Encapsulation

func (k spareKeys) countKeys(relayIndex int) int {
	return countElements(k, func(key onion.Encapsulation) bool { return key.RelayIndex == relayIndex })
}

// takeKey returns a key for one layer of c. A renewal is not urgent, and leaves the spare keys.
func (s *Sampler) takeKey(c *circuit, keys *spareKeys, relayIndex int) onion.Encapsulation {
	for index, key := range *keys {
		if key.RelayIndex == relayIndex && !c.isRenewal {
			*keys = slices.Delete(*keys, index, index+1)
			return key
		}
	}
	return onion.Encapsulate(s.Network, relayIndex)
}

func (s *Sampler) isUnusable(key onion.Encapsulation) bool { return s.entry.isDown[key.RelayIndex] }

func (s *Sampler) lacksSpareKeys() bool {
	return s.hasEntry() && !s.isOnDemand && s.hasPassed(s.prepareAt) && min(len(s.middleKeys), len(s.exitKeys)) < maxSpareKeyCount
}

// addSpareKeys adds up to count keys for middles and as many for exits, if the node is idle.
func (s *Sampler) addSpareKeys(count int) {
	if !s.lacksSpareKeys() || s.isAwaitingSamples() {
		return
	}
	s.prepareAt = s.addJitter(spareKeyInterval)
	s.middleKeys = slices.DeleteFunc(s.middleKeys, s.isUnusable)
	s.exitKeys = slices.DeleteFunc(s.exitKeys, s.isUnusable)
	for range min(count, maxSpareKeyCount-min(len(s.middleKeys), len(s.exitKeys))) {
		exit := s.addSpareKey(&s.exitKeys, s.entry.relayIndex)
		middle := s.addSpareKey(&s.middleKeys, exit.RelayIndex)
		message := &lightproto.Prepare{MiddleIndex: middle.RelayIndex, Preparation: onion.SealPreparation(middle, exit)}
		s.sendMessage(s.entry.connection, message)
	}
}

// addSpareKey spreads keys evenly over the relays that are not contacts. It replaces the oldest of a full set.
func (s *Sampler) addSpareKey(keys *spareKeys, excludedIndex int) onion.Encapsulation {
	traits := s.listTraits()
	key := onion.Encapsulate(s.Network, s.chooseLowestPenalty(func(relayIndex int) int {
		isExcluded := relayIndex == s.entry.relayIndex || relayIndex == excludedIndex
		penalty := encodePenalties(isExcluded, s.entry.isDown[relayIndex], traits[relayIndex].isContact)
		return penalty*(maxSpareKeyCount+1) + keys.countKeys(relayIndex)
	}))
	*keys = append((*keys)[max(0, len(*keys)+1-maxSpareKeyCount):], key)
	return key
}

// expireSpareKey makes room for a new key, because relays forget the oldest ones.
func (s *Sampler) expireSpareKey() { s.exitKeys = s.exitKeys[min(1, len(s.exitKeys)):] }
