package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
)

// DigestSize is the number of bytes that Digest.Append adds.
const DigestSize = 4 + 2 + 2 + 5*len(shortHash{})

// ErrMismatch is wrapped by every error of Digest.Compare.
var ErrMismatch = errors.New("network files differ")

// shortHash detects a mistake, not an attack: signatures bind the keys themselves.
type shortHash [8]byte

// Digest summarizes the parts of a network file on which all nodes must agree.
// It omits what operators may change node by node: the name, addresses, URLs,
// retention and limits.
type Digest struct {
	epoch                    uint32
	storageCount, relayCount uint16

	id, producerKey, storageKeys, relayKeys shortHash
	// relayBLSKeys is zero for a file of version 3, which matches any value.
	relayBLSKeys shortHash
}

// ComputeDigest returns the network's Digest. It hashes every key, so callers keep the result.
func (n *Network) ComputeDigest() Digest {
	idHash := sha256.Sum256(n.ID[:])
	digest := Digest{
		epoch:        n.Epoch,
		storageCount: uint16(len(n.Storage)),
		relayCount:   uint16(len(n.Relays)),
		id:           shortHash(idHash[:]),
		producerKey:  summarizeProducerKeys(n.Producers),
		storageKeys: hashKeys(n.Storage, func(member Member) []byte {
			return slices.Concat(member.IdentityKey, member.BLSKey.Bytes())
		}),
		relayKeys: hashKeys(n.Relays, func(member Member) []byte {
			return slices.Concat(member.IdentityKey, member.OnionKey.Bytes(), member.LinkKey[:])
		}),
	}
	if n.Relays[0].BLSKey != nil {
		digest.relayBLSKeys = hashKeys(n.Relays, func(member Member) []byte { return member.BLSKey.Bytes() })
	}
	return digest
}

// summarizeProducerKeys returns the prefix of a single producer's key, which data directories record, and otherwise a hash.
func summarizeProducerKeys(producers []Member) shortHash {
	if len(producers) == 1 {
		return shortHash(producers[0].IdentityKey)
	}
	return hashKeys(producers, func(member Member) []byte { return member.IdentityKey })
}

func hashKeys(members []Member, encodeKeys func(Member) []byte) shortHash {
	hash := sha256.New()
	for _, member := range members {
		hash.Write(encodeKeys(member))
	}
	return shortHash(hash.Sum(nil))
}

// GetEpoch returns the epoch of the summarized network.
func (d Digest) GetEpoch() uint32 { return d.epoch }

func (d *Digest) listHashes() []*shortHash {
	return []*shortHash{&d.id, &d.producerKey, &d.storageKeys, &d.relayKeys, &d.relayBLSKeys}
}

// Append appends DigestSize bytes to dst. The enclosing format carries the version.
func (d Digest) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, d.epoch)
	dst = binary.BigEndian.AppendUint16(dst, d.storageCount)
	dst = binary.BigEndian.AppendUint16(dst, d.relayCount)
	for _, hash := range d.listHashes() {
		dst = append(dst, hash[:]...)
	}
	return dst
}

// ReadDigest consumes the output of Digest.Append and reports failures through reader.
func ReadDigest(reader *wire.Reader) Digest {
	digest := Digest{epoch: reader.ReadUint32(), storageCount: reader.ReadUint16(), relayCount: reader.ReadUint16()}
	for _, hash := range digest.listHashes() {
		reader.ReadInto(hash[:])
	}
	return digest
}

// Compare returns nil if other matches d, which is the local network file's
// digest. Otherwise the error wraps ErrMismatch and names the first difference.
// otherName names the holder of other, such as "relay-3" or "the data directory".
func (d Digest) Compare(other Digest, otherName string) error {
	if difference := d.describeDifference(other); difference != "" {
		return fmt.Errorf("%w: %s has %s", ErrMismatch, otherName, difference)
	}
	return nil
}

func (d Digest) describeDifference(other Digest) string {
	hasBothRelayBLSKeys := d.relayBLSKeys != shortHash{} && other.relayBLSKeys != shortHash{}
	switch {
	case d.id != other.id:
		return "another network ID than the local file"
	case d.epoch != other.epoch:
		return fmt.Sprintf("epoch %d, and the local file has epoch %d", other.epoch, d.epoch)
	case d.storageCount != other.storageCount:
		return fmt.Sprintf("%d storage nodes, and the local file has %d", other.storageCount, d.storageCount)
	case d.relayCount != other.relayCount:
		return fmt.Sprintf("%d relays, and the local file has %d", other.relayCount, d.relayCount)
	case d.producerKey != other.producerKey:
		return "another producer key than the local file"
	case d.storageKeys != other.storageKeys:
		return "other storage keys than the local file, or another order"
	case d.relayKeys != other.relayKeys, hasBothRelayBLSKeys && d.relayBLSKeys != other.relayBLSKeys:
		return "other relay keys than the local file, or another order"
	}
	return ""
}
