package onion

import (
	"crypto/ecdh"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cloudflare/circl/kem"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// PreparationSize covers the first relay's encapsulated key, and the encrypted index and key of the second.
const PreparationSize = layerOverhead + 2 + encapsulatedKeySize

// EncapsulatedKey is the start of a layer.
type EncapsulatedKey [encapsulatedKeySize]byte

// Preparation lets two relays do the public-key half of a layer before the layer exists. It is
// only a hint: a relay that has missed or forgotten it opens the layer all the same, at ten times the cost.
type Preparation [PreparationSize]byte

// SealPreparation returns a Preparation for the relay of middle, which forwards the key of exit.
// It consumes neither. The entry sees the key of middle, which must therefore never seal an exit's layer.
func SealPreparation(middle, exit Encapsulation) (preparation Preparation) {
	plaintext := append(binary.BigEndian.AppendUint16(nil, uint16(exit.RelayIndex)), exit.encapsulatedKey[:]...)
	newChaChaPoly(&middle.keys.message).Seal(append(preparation[:0], middle.encapsulatedKey[:]...), encodeNonce(preparationNonce), plaintext, nil)
	return preparation
}

// KeyCache holds a relay's keys for layers that have not arrived yet. It is safe for concurrent use.
type KeyCache struct {
	network *roster.Network
	key     kem.PrivateKey
	// peerCapacity is the number of keys from one peer after which its oldest is forgotten.
	peerCapacity int

	mutex        sync.Mutex
	missCount    int
	decapsulated map[EncapsulatedKey]layerKeys
	keysByPeer   [][]EncapsulatedKey // Oldest first.
}

// NewKeyCache returns a cache of up to capacity keys for the relay that owns key.
func NewKeyCache(network *roster.Network, key *ecdh.PrivateKey, capacity int) *KeyCache {
	return &KeyCache{
		network: network, key: convertPrivateKey(key), peerCapacity: capacity / len(network.Relays),
		decapsulated: map[EncapsulatedKey]layerKeys{}, keysByPeer: make([][]EncapsulatedKey, len(network.Relays)),
	}
}

// Len returns the number of unused keys.
func (c *KeyCache) Len() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.decapsulated)
}

// CountMisses returns the number of layers whose key was not cached.
func (c *KeyCache) CountMisses() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.missCount
}

// AddPreparation caches the first key of preparation, and returns the second and its relay.
// It refuses a repetition, by which an entry could mark the second key for a colluding exit.
func (c *KeyCache) AddPreparation(entryIndex int, preparation *Preparation) (exitIndex int, exitKey EncapsulatedKey, err error) {
	middleKey := EncapsulatedKey(preparation[:])
	keys, err := decapsulate(c.key, middleKey)
	if err != nil {
		return 0, exitKey, err
	}
	plaintext, err := newChaChaPoly(&keys.message).Open(nil, encodeNonce(preparationNonce), preparation[encapsulatedKeySize:], nil)
	if err != nil {
		return 0, exitKey, err
	}
	exitIndex = int(binary.BigEndian.Uint16(plaintext))
	if exitIndex >= len(c.network.Relays) || !c.storeKeys(entryIndex, middleKey, keys) {
		return 0, exitKey, fmt.Errorf("preparation is repeated, or exitIndex %d is out of range", exitIndex)
	}
	return exitIndex, EncapsulatedKey(plaintext[2:]), nil
}

// AddKey caches a key that a middle has forwarded.
func (c *KeyCache) AddKey(middleIndex int, key EncapsulatedKey) error {
	keys, err := decapsulate(c.key, key)
	if err == nil {
		c.storeKeys(middleIndex, key, keys)
	}
	return err
}

func (c *KeyCache) storeKeys(peerIndex int, key EncapsulatedKey, keys layerKeys) (isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.decapsulated[key]; found {
		return false
	}
	peerKeys := c.keysByPeer[peerIndex]
	if len(peerKeys) >= c.peerCapacity {
		delete(c.decapsulated, peerKeys[0])
		peerKeys = peerKeys[1:]
	}
	c.keysByPeer[peerIndex] = append(peerKeys, key)
	c.decapsulated[key] = keys
	return true
}

func (c *KeyCache) takeKeys(key EncapsulatedKey) (layerKeys, error) {
	c.mutex.Lock()
	keys, found := c.decapsulated[key]
	delete(c.decapsulated, key)
	if !found {
		c.missCount++
	}
	c.mutex.Unlock()
	if found {
		return keys, nil
	}
	return decapsulate(c.key, key)
}
