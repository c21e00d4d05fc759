package linkability

import (
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

// computeKeyTag identifies the encapsulated key with which a layer or a preparation starts.
func computeKeyTag(layer []byte) Tag { return ComputeTag(layer[:len(onion.EncapsulatedKey{})]) }

// describePreparations decrypts the preparations of a frame if they are sealed to this relay.
func (m *recordingMesh) describePreparations(observed Observation, payload []byte) []Item {
	preparations, _ := relayproto.DecodePreparations(payload)
	keys := onion.NewKeyCache(m.runtime.Network, m.runtime.Key.Onion, len(m.runtime.Network.Relays))
	return mapSlice(preparations, func(preparation onion.Preparation) Item {
		item := Item{Tag: computeKeyTag(preparation[:])}
		if observed.Kind != MiddleReceivedPreparations {
			return item
		}
		_, exitKey, err := keys.AddPreparation(observed.PeerIndex, &preparation)
		if err == nil {
			item.InnerTag = computeKeyTag(exitKey[:])
		}
		return item
	})
}

func describeKeys(payload []byte) []Item {
	keys, _ := relayproto.DecodeKeys(payload)
	return mapSlice(keys, func(key onion.EncapsulatedKey) Item { return Item{Tag: computeKeyTag(key[:])} })
}
