package onion

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"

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
	ExitReplyOverhead = nonceSize + tagSize
	// MiddleReplyOverhead is what the middle's layer adds to the exit's reply.
	MiddleReplyOverhead = counterSize + tagSize
)

var (
	// ErrMiddleLayer reports a reply that the circuit's middle did not seal. The entry or the middle is at fault.
	ErrMiddleLayer = errors.New("the middle's layer of the reply is invalid")
	// ErrExitLayer reports that the middle sealed something other than the exit's reply. The middle or the exit is at fault.
	ErrExitLayer = errors.New("the exit's layer of the reply is invalid")
)

// GetExitReplySize returns the size of an exit's reply, which holds the samples of one class.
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

// SealReply appends the exit's reply to dst. The nonce is random, because
// a middle can repeat a request, and with it the key, also after a restart of the exit.
func (k *ExitKey) SealReply(dst []byte, headerHash *header.Hash, samples []byte) []byte {
	dst = append(dst, make([]byte, nonceSize)...)
	nonce := dst[len(dst)-nonceSize:]
	_, _ = rand.Read(nonce) // crypto/rand.Read never returns an error.
	return newChaChaPoly((*[keySize]byte)(k)).Seal(dst, nonce, samples, headerHash[:])
}

// WrapReply appends counter and the re-encrypted reply to dst. counter must not repeat for a key.
func (k *MiddleKey) WrapReply(dst []byte, counter uint16, reply []byte) []byte {
	return newChaChaPoly((*[keySize]byte)(k)).Seal(binary.BigEndian.AppendUint16(dst, counter), encodeNonce(counter), reply, nil)
}

// OpenReply removes both layers in place, and returns the samples as a part of wrapped.
// It fails with ErrMiddleLayer or ErrExitLayer.
func (k *Keys) OpenReply(headerHash *header.Hash, wrapped []byte) ([]byte, error) {
	if len(wrapped) < MiddleReplyOverhead+ExitReplyOverhead {
		return nil, ErrMiddleLayer
	}
	nonce, outer := encodeNonce(binary.BigEndian.Uint16(wrapped)), wrapped[counterSize:]
	inner, err := newChaChaPoly((*[keySize]byte)(&k.Middle)).Open(outer[:0], nonce, outer, nil)
	if err != nil {
		return nil, ErrMiddleLayer
	}
	nonce, inner = inner[:nonceSize], inner[nonceSize:]
	samples, err := newChaChaPoly((*[keySize]byte)(&k.Exit)).Open(inner[:0], nonce, inner, headerHash[:])
	if err != nil {
		return nil, ErrExitLayer
	}
	return samples, nil
}

func encodeNonce(counter uint16) []byte {
	return []byte{10: byte(counter >> 8), 11: byte(counter)}
}

func newChaChaPoly(key *[keySize]byte) cipher.AEAD {
	aead, _ := chacha20poly1305.New(key[:]) // The type fixes the key size.
	return aead
}
