package hpkeschedule

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"

	"github.com/baltra/dasnet/experiments/owncrypto/keyagreement"
)

// labelPrefix is "HPKE-v1" and a suite_id; see RFC 9180, section 4.
type labelPrefix string

const (
	kemPrefix  labelPrefix = "HPKE-v1KEM\x00\x20"                  // DHKEM(X25519, HKDF-SHA256)
	hpkePrefix labelPrefix = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x03" // that KEM, HKDF-SHA256 and ChaCha20-Poly1305
	modeBase               = 0

	// hmacInputCapacity keeps the inputs of a circuit's key schedule on the stack. Longer ones are allocated.
	hmacInputCapacity = 128
)

var (
	emptySalt      [sha256.Size]byte
	emptyPSKIDHash = hpkePrefix.extractKey(&emptySalt, "psk_id_hash", nil)
	hmacInnerPad   = bytes.Repeat([]byte{0x36}, sha256.BlockSize)
	hmacOuterPad   = bytes.Repeat([]byte{0x5c}, sha256.BlockSize)
)

// layerKeys holds the key and nonce of an HPKE context's first message, and its export for exporterContext.
type layerKeys struct {
	key, circuitKey [keySize]byte
	nonce           [nonceSize]byte
}

// deriveLayerKeys implements sections 4.1, 5.1 and 5.3 of RFC 9180 in base mode.
// crypto/hpke cannot seal with the result of a batched key agreement.
func deriveLayerKeys(agreement *keyagreement.Agreement, recipient *keyagreement.PublicKey, info []byte) layerKeys {
	var buffer [1 + 2*sha256.Size]byte
	kemContext := append(append(buffer[:0], agreement.EphemeralKey[:]...), recipient.Bytes()...)
	kemKey := kemPrefix.extractKey(&emptySalt, "eae_prk", agreement.Secret[:])
	sharedSecret := kemPrefix.expandKey(&kemKey, "shared_secret", kemContext, sha256.Size)

	infoHash := hpkePrefix.extractKey(&emptySalt, "info_hash", info)
	context := append(append(append(buffer[:0], modeBase), emptyPSKIDHash[:]...), infoHash[:]...)
	secret := hpkePrefix.extractKey(&sharedSecret, "secret", nil)
	nonce := hpkePrefix.expandKey(&secret, "base_nonce", context, nonceSize)
	exporterSecret := hpkePrefix.expandKey(&secret, "exp", context, sha256.Size)
	return layerKeys{
		key:        hpkePrefix.expandKey(&secret, "key", context, keySize),
		nonce:      [nonceSize]byte(nonce[:]),
		circuitKey: hpkePrefix.expandKey(&exporterSecret, "sec", []byte(exporterContext), keySize),
	}
}

// extractKey is LabeledExtract.
func (p labelPrefix) extractKey(salt *[sha256.Size]byte, label string, keyMaterial []byte) [sha256.Size]byte {
	input := make([]byte, 0, hmacInputCapacity)
	return ComputeHMAC(salt, append(append(append(input, p...), label...), keyMaterial...))
}

// expandKey is LabeledExpand, whose output is the first length bytes of the result.
func (p labelPrefix) expandKey(key *[sha256.Size]byte, label string, info []byte, length byte) [sha256.Size]byte {
	const blockNumber = 1
	input := append(append(make([]byte, 0, hmacInputCapacity), 0, length), p...)
	return ComputeHMAC(key, append(append(append(input, label...), info...), blockNumber))
}

// ComputeHMAC is HMAC-SHA256 without the five allocations that crypto/hmac makes for each key.
func ComputeHMAC(key *[sha256.Size]byte, input []byte) [sha256.Size]byte {
	computeHash := func(pad, message []byte) [sha256.Size]byte {
		block := append(make([]byte, 0, sha256.BlockSize+hmacInputCapacity), pad...)
		subtle.XORBytes(block, pad, key[:])
		return sha256.Sum256(append(block, message...))
	}
	innerHash := computeHash(hmacInnerPad, input)
	return computeHash(hmacOuterPad, innerHash[:])
}
