package onion

import (
	"crypto/hpke"
	"fmt"
)

// layer is one HPKE message.
type layer struct {
	recipient hpke.PublicKey
	info      []byte
	plaintext []byte
	// sealed is the encapsulated key and the ciphertext: layerOverhead bytes more than plaintext.
	sealed     []byte
	circuitKey [keySize]byte
	err        error
}

// sealLayers sets sealed and circuitKey of each layer from its recipient, info and plaintext.
func sealLayers(layers []layer) {
	for index := range layers {
		l := &layers[index]
		if l.sealed, l.circuitKey, l.err = sealLayer(l.recipient, l.info, l.plaintext); l.err != nil {
			panic("onion: HPKE refused a validated public key: " + l.err.Error())
		}
	}
}

// openLayers sets plaintext and circuitKey, or err, of each layer from its info and sealed.
func openLayers(key hpke.PrivateKey, layers []layer) {
	for index := range layers {
		l := &layers[index]
		if len(l.sealed) < layerOverhead {
			l.err = fmt.Errorf("layer of %d bytes is shorter than its overhead", len(l.sealed))
			continue
		}
		l.plaintext, l.circuitKey, l.err = openLayer(key, l.info, l.sealed)
	}
}

func sealLayer(recipient hpke.PublicKey, info, plaintext []byte) (layer []byte, circuitKey [keySize]byte, err error) {
	encapsulatedKey, sender, err := hpke.NewSender(recipient, hpke.HKDFSHA256(), hpke.AES128GCM(), info)
	if err != nil {
		return nil, circuitKey, err
	}
	ciphertext, err := sender.Seal(nil, plaintext)
	if err != nil {
		return nil, circuitKey, err
	}
	exported, err := sender.Export(exporterContext, keySize)
	copy(circuitKey[:], exported)
	return append(encapsulatedKey, ciphertext...), circuitKey, err
}

func openLayer(key hpke.PrivateKey, info, layer []byte) (plaintext []byte, circuitKey [keySize]byte, err error) {
	recipient, err := hpke.NewRecipient(layer[:encapsulatedKeySize:encapsulatedKeySize], key, hpke.HKDFSHA256(), hpke.AES128GCM(), info)
	if err != nil {
		return nil, circuitKey, err
	}
	if plaintext, err = recipient.Open(nil, layer[encapsulatedKeySize:]); err != nil {
		return nil, circuitKey, err
	}
	exported, err := recipient.Export(exporterContext, keySize)
	copy(circuitKey[:], exported)
	return plaintext, circuitKey, err
}
