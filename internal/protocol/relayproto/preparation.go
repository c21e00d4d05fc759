package relayproto

import (
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// EncodePreparations encodes one batch.
func EncodePreparations(preparations []onion.Preparation) []byte {
	return wire.AppendList(nil, preparations, func(preparation onion.Preparation, dst []byte) []byte {
		return append(dst, preparation[:]...)
	})
}

// DecodePreparations decodes one batch.
func DecodePreparations(data []byte) ([]onion.Preparation, error) {
	return decodeBatch(data, onion.PreparationSize, func(reader *wire.Reader) (preparation onion.Preparation) {
		reader.ReadInto(preparation[:])
		return preparation
	})
}

// EncodeKeys encodes one batch.
func EncodeKeys(keys []onion.EncapsulatedKey) []byte {
	return wire.AppendList(nil, keys, func(key onion.EncapsulatedKey, dst []byte) []byte { return append(dst, key[:]...) })
}

// DecodeKeys decodes one batch.
func DecodeKeys(data []byte) ([]onion.EncapsulatedKey, error) {
	return decodeBatch(data, len(onion.EncapsulatedKey{}), func(reader *wire.Reader) onion.EncapsulatedKey {
		return reader.ReadHash()
	})
}
