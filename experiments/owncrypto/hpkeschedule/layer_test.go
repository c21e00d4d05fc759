package hpkeschedule

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"slices"
	"testing"

	"github.com/baltra/dasnet/experiments/owncrypto/keyagreement"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestLayersInteroperateWithStandardHPKE(t *testing.T) {
	key, kdf, aead := keyagreement.GenerateKey(), hpke.HKDFSHA256(), hpke.ChaCha20Poly1305()
	standardKey := requireValue(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(key.Bytes()))
	var sent, received []layer
	var senders []*hpke.Sender
	for index := range 19 {
		sent = append(sent, layer{recipient: key.PublicKey(), info: bytes.Repeat([]byte{1}, 17*index), plaintext: bytes.Repeat([]byte{2}, 100*index)})
	}
	sealLayers(sent)
	for index, l := range sent {
		recipient := requireValue(hpke.NewRecipient(slices.Clone(l.sealed[:keyagreement.Size]), standardKey, kdf, aead, l.info))
		if !bytes.Equal(requireValue(recipient.Open(nil, l.sealed[keyagreement.Size:])), l.plaintext) ||
			!bytes.Equal(requireValue(recipient.Export(exporterContext, keySize)), l.circuitKey[:]) {
			t.Errorf("crypto/hpke derives another plaintext or circuit key from layer %d", index)
		}
		encapsulatedKey, sender, err := hpke.NewSender(standardKey.PublicKey(), kdf, aead, l.info)
		if err != nil {
			t.Fatal(err)
		}
		senders = append(senders, sender)
		received = append(received, layer{info: l.info, sealed: slices.Concat(encapsulatedKey, requireValue(sender.Seal(nil, l.plaintext)))})
	}
	openLayers(key, received)
	for index, l := range received {
		if l.err != nil || !bytes.Equal(l.plaintext, sent[index].plaintext) || !bytes.Equal(l.circuitKey[:], requireValue(senders[index].Export(exporterContext, keySize))) {
			t.Errorf("layer %d of crypto/hpke opened as %+v", index, l)
		}
	}
}

// fixedExchanger returns a constant secret, so that crypto/hpke runs only its key schedule.
type fixedExchanger struct{ *ecdh.PrivateKey }

func (fixedExchanger) ECDH(*ecdh.PublicKey) ([]byte, error) {
	return make([]byte, keyagreement.Size), nil
}

// BenchmarkLayer reports the time per layer.
func BenchmarkLayer(b *testing.B) {
	key, kdf, aead := keyagreement.GenerateKey(), hpke.HKDFSHA256(), hpke.ChaCha20Poly1305()
	exchanger := requireValue(ecdh.X25519().NewPrivateKey(key.Bytes()))
	standardKey := requireValue(hpke.NewDHKEMPrivateKey(exchanger))
	fixedKey := requireValue(hpke.NewDHKEMPrivateKey(fixedExchanger{exchanger}))
	layers := slices.Repeat([]layer{{recipient: key.PublicKey(), plaintext: make([]byte, 75)}}, 16)
	sealLayers(layers)
	encapsulatedKey, ciphertext := slices.Clip(layers[0].sealed[:keyagreement.Size]), layers[0].sealed[keyagreement.Size:]
	runCase := func(name string, layerCount int, process func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				process()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*layerCount), "µs/layer")
		})
	}
	for _, batchSize := range []int{2, 16} {
		runCase(fmt.Sprint("seal/own/batch=", batchSize), batchSize, func() { sealLayers(layers[:batchSize]) })
		runCase(fmt.Sprint("open/own/batch=", batchSize), batchSize, func() { openLayers(key, layers[:batchSize]) })
	}
	runCase("seal/library", 1, func() {
		_, sender, err := hpke.NewSender(standardKey.PublicKey(), kdf, aead, nil)
		requireValue(requireValue(sender, err).Seal(nil, layers[0].plaintext))
		requireValue(sender.Export(exporterContext, keySize))
	})
	runCase("open/library", 1, func() {
		recipient := requireValue(hpke.NewRecipient(encapsulatedKey, standardKey, kdf, aead, nil))
		requireValue(recipient.Open(nil, ciphertext))
		requireValue(recipient.Export(exporterContext, keySize))
	})
	runCase("schedule/own", 1, func() { deriveLayerKeys(new(keyagreement.Agreement), key.PublicKey(), nil) })
	runCase("schedule/library", 1, func() {
		recipient := requireValue(hpke.NewRecipient(encapsulatedKey, fixedKey, kdf, aead, nil))
		requireValue(recipient.Export(exporterContext, keySize))
	})
}
