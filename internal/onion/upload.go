package onion

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"golang.org/x/crypto/chacha20poly1305"
)

// MaxUploadSize bounds an upload packet on every hop.
const MaxUploadSize = 2048

// SealUpload encrypts payload for the exit. counter starts at 1 and increases with each upload on a circuit.
func (k *Keys) SealUpload(counter uint16, payload []byte) []byte {
	exitNonce := make([]byte, chacha20poly1305.NonceSizeX)
	_, _ = rand.Read(exitNonce) // crypto/rand.Read never returns an error.
	exitPacket := k.Exit.newCipher().Seal(exitNonce, exitNonce, payload, nil)
	return k.Middle.newCipher().Seal(binary.BigEndian.AppendUint16(nil, counter), encodeNonce(directionUpload, counter), exitPacket, nil)
}

// OpenUpload removes the middle's layer. The caller must refuse a counter that does not increase.
func (k *MiddleKey) OpenUpload(packet []byte) (counter uint16, exitPacket []byte, err error) {
	if len(packet) < counterSize {
		return 0, nil, fmt.Errorf("upload of %d bytes lacks a counter", len(packet))
	}
	counter = binary.BigEndian.Uint16(packet)
	exitPacket, err = k.newCipher().Open(nil, encodeNonce(directionUpload, counter), packet[counterSize:], nil)
	return counter, exitPacket, err
}

// OpenUpload removes the exit's layer.
func (k *ExitKey) OpenUpload(packet []byte) ([]byte, error) {
	if len(packet) < chacha20poly1305.NonceSizeX {
		return nil, fmt.Errorf("upload of %d bytes lacks a nonce", len(packet))
	}
	return k.newCipher().Open(nil, packet[:chacha20poly1305.NonceSizeX], packet[chacha20poly1305.NonceSizeX:], nil)
}
