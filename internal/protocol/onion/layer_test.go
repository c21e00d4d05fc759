package onion

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/square"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestLayersInteroperateWithStandardHPKE(t *testing.T) {
	key, kdf, aead := requireValue(ecdh.X25519().GenerateKey(rand.Reader)), hpke.HKDFSHA256(), hpke.ChaCha20Poly1305()
	standardKey := requireValue(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(key.Bytes()))
	var sent, received []layer
	var senders []*hpke.Sender
	for index := range 19 {
		sent = append(sent, layer{recipient: key.PublicKey(), info: bytes.Repeat([]byte{1}, 17*index), plaintext: bytes.Repeat([]byte{2}, 100*index)})
	}
	sealLayers(sent)
	for index, l := range sent {
		recipient := requireValue(hpke.NewRecipient(slices.Clone(l.sealed[:encapsulatedKeySize]), standardKey, kdf, aead, l.info))
		if !bytes.Equal(requireValue(recipient.Open(nil, l.sealed[encapsulatedKeySize:])), l.plaintext) ||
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

// X25519 ignores bit 255, so only the key schedule can tell these two ephemeral keys apart.
func TestEquivalentEphemeralKeyIsRefused(t *testing.T) {
	f := newFixture(t)
	f.layer[encapsulatedKeySize-1] ^= 0x80
	if _, _, err := f.openMiddle(f.layer); err == nil {
		t.Error("layer with bit 255 of its ephemeral key set was opened")
	}
}

func TestBatchElementsSucceedAndFailIndependently(t *testing.T) {
	const lowOrderIndex, truncatedIndex, wrongHopIndex, invalidShardIndex = 1, 4, 6, 9
	f, requests := newFixture(t), slices.Repeat([]Request{testRequest}, 13)
	for index := range requests {
		requests[index].Entry, requests[index].Seed[0], requests[index].Heights.First = index, byte(index), uint64(8+index)
	}
	requests[invalidShardIndex].ShardIndex = square.ShardCount
	sealed, received := SealRequests(f.network, requests), make([]ReceivedLayer, len(requests))
	for index, request := range requests {
		received[index] = ReceivedLayer{request.Entry, request.Heights, sealed[index].Layer[:]}
	}
	clear(received[lowOrderIndex].Layer[:encapsulatedKeySize])
	received[truncatedIndex].Layer = received[truncatedIndex].Layer[:20]
	received[wrongHopIndex].PreviousHop++
	middles := OpenMiddleLayers(f.network, f.privateKeys[1], received)
	for index, request := range requests {
		received[index] = ReceivedLayer{request.Middle, request.Heights, middles[index].Layer[:]}
	}
	for index, exit := range OpenExitLayers(f.network, f.privateKeys[2], received) {
		middle, failsAtMiddle := middles[index], index == lowOrderIndex || index == truncatedIndex || index == wrongHopIndex
		if (middle.Err != nil) != failsAtMiddle || (exit.Err != nil) != (failsAtMiddle || index == invalidShardIndex) {
			t.Errorf("request %d: unexpected errors %v and %v", index, middle.Err, exit.Err)
		}
		if exit.Err == nil && (exit.Subscription != requests[index].Subscription || sealed[index].Keys != Keys{middle.Key, exit.Key}) {
			t.Errorf("request %d opened as %+v and %+v", index, middle, exit)
		}
	}
}

// runBatchBenchmarks reports the time per circuit for several batch sizes.
func runBatchBenchmarks(b *testing.B, processBatch func(batchSize int)) {
	for _, batchSize := range []int{1, 4, 32} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			for b.Loop() {
				processBatch(batchSize)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batchSize), "µs/circuit")
		})
	}
}

func BenchmarkSealBothLayers(b *testing.B) {
	f := newFixture(b)
	runBatchBenchmarks(b, func(batchSize int) { SealRequests(f.network, slices.Repeat([]Request{testRequest}, batchSize)) })
}

func BenchmarkOpenBothLayers(b *testing.B) {
	f := newFixture(b)
	runBatchBenchmarks(b, func(batchSize int) {
		opened := OpenMiddleLayers(f.network, f.privateKeys[1], slices.Repeat([]ReceivedLayer{{0, testRequest.Heights, f.layer[:]}}, batchSize))
		if err := OpenExitLayers(f.network, f.privateKeys[2], slices.Repeat([]ReceivedLayer{{1, testRequest.Heights, opened[0].Layer[:]}}, batchSize))[0].Err; err != nil {
			b.Fatal(err)
		}
	})
}
