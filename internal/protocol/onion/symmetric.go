package onion

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const (
	keySize     = chacha20poly1305.KeySize
	nonceSize   = chacha20poly1305.NonceSize
	tagSize     = chacha20poly1305.Overhead
	counterSize = 2

	// ExitReplyOverhead is what the exit's layer adds to the samples of a class.
	ExitReplyOverhead = tagSize
	// MiddleReplyOverhead is what the middle's layer adds to the exit's reply.
	MiddleReplyOverhead = counterSize
)

// GetExitReplySize returns the size of an exit's reply: the samples of one class in ascending order of shard, and a tag.
func GetExitReplySize(geometry square.Geometry) int {
	return ShardsPerClass*geometry.SampleSize() + ExitReplyOverhead
}

// MiddleKey is the key that a light node shares with a circuit's middle.
type MiddleKey [keySize]byte

// ExitKey is the key that a light node shares with a circuit's exit.
type ExitKey [keySize]byte

// Keys is the light node's end of a circuit.
type Keys struct {
	Middle MiddleKey
	Exit   ExitKey
}

// SealReply appends the exit's reply to dst. The header determines the samples,
// so a repeated nonce repeats the whole ciphertext and reveals nothing.
func (k *ExitKey) SealReply(dst []byte, headerHash *header.Hash, samples []byte) []byte {
	return k.newCipher().Seal(dst, headerHash[:chacha20poly1305.NonceSizeX], samples, headerHash[:])
}

// WrapReply appends counter and the re-encrypted reply to dst. counter must not repeat for a key.
// The 16 bytes of capacity after the result may be overwritten.
func (k *MiddleKey) WrapReply(dst []byte, counter uint16, reply []byte) []byte {
	return k.applyKeyStream(binary.BigEndian.AppendUint16(dst, counter), counter, reply)
}

// OpenReply removes both layers and appends the samples to dst. It fails for a
// dummy, and for any reply that the circuit's exit did not seal for headerHash.
func (k *Keys) OpenReply(dst []byte, headerHash *header.Hash, wrapped []byte) ([]byte, error) {
	if len(wrapped) < MiddleReplyOverhead+ExitReplyOverhead {
		return nil, fmt.Errorf("reply of %d bytes is shorter than its overhead", len(wrapped))
	}
	offset := len(dst)
	dst = k.Middle.applyKeyStream(dst, binary.BigEndian.Uint16(wrapped), wrapped[counterSize:])
	return k.Exit.newCipher().Open(dst[:offset], headerHash[:chacha20poly1305.NonceSizeX], dst[offset:], headerHash[:])
}

// applyKeyStream appends input XOR ChaCha20 (from block 1) to dst. It discards the
// tag of the AEAD because only the AEAD has vector code on amd64. The exit's tag
// authenticates the reply end to end.
func (k *MiddleKey) applyKeyStream(dst []byte, counter uint16, input []byte) []byte {
	return newChaChaPoly((*[keySize]byte)(k)).Seal(dst, encodeNonce(counter), input, nil)[:len(dst)+len(input)]
}

func encodeNonce(counter uint16) []byte {
	return []byte{10: byte(counter >> 8), 11: byte(counter)}
}

func newChaChaPoly(key *[keySize]byte) cipher.AEAD {
	aead, _ := chacha20poly1305.New(key[:]) // The type fixes the key size.
	return aead
}

func (k *ExitKey) newCipher() cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(k[:]) // The type fixes the key size.
	return aead
}
