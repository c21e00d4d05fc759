package main

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/baltra/dasnet/internal/devnet/adversary/linkability"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// replySize is the size of one class's cells of an 8 MiB block, with their proofs.
const replySize = onion.ShardsPerClass * 544

// stopwatch charges consecutive periods to counters.
type stopwatch struct {
	start      time.Time
	isDisabled bool
}

func (s *stopwatch) chargeTime(nanoseconds *atomic.Int64) {
	now := time.Now()
	if !s.isDisabled {
		nanoseconds.Add(int64(now.Sub(s.start)))
	}
	s.start = now
}

// runCircuit performs all the cryptography of one circuit, in every role.
func (n *network) runCircuit(c *circuit) error {
	watch, sealRequest := &stopwatch{start: time.Now(), isDisabled: c.isStartUp}, n.sendThroughMiddle
	if n.pathLength == 2 {
		sealRequest = n.sendThroughEntry
	}
	var lightKeys, relayKeys onion.Keys
	entryLayer, exitLayer, err := sealRequest(c.Request, &lightKeys, &relayKeys, watch)
	if err != nil {
		return err
	}
	subscription, exitKey, err := exitLayer.Open(n.roster, n.keys[c.Exit].Onion, c.Middle, c.Heights)
	if err != nil {
		return err
	}
	watch.chargeTime(&n.relayNanoseconds)
	if !c.isStartUp {
		n.requestBytes.Add(int64(len(entryLayer)))
	}
	relayKeys.Exit, c.openedSeeds = exitKey, linkability.EncodeSeeds(&subscription)
	c.entryTag, c.exitTag = linkability.ComputeTag(entryLayer), linkability.ComputeTag(exitLayer[:])
	return n.sendReplies(c, &lightKeys, &relayKeys)
}

// sendThroughMiddle is the product's request: a layer for the middle around a layer for the exit.
func (n *network) sendThroughMiddle(request onion.Request, lightKeys, relayKeys *onion.Keys, watch *stopwatch) ([]byte, *onion.ExitLayer, error) {
	middle, exit := onion.Encapsulate(n.roster, request.Middle), onion.Encapsulate(n.roster, request.Exit)
	layer, keys := request.Seal(n.roster, middle, exit)
	watch.chargeTime(&n.lightNanoseconds)
	forward, middleKey, err := layer.Open(n.roster, n.keys[request.Middle].Onion, request.Entry, request.Heights)
	*lightKeys, relayKeys.Middle = keys, middleKey
	return layer[:], &forward.Layer, err
}

// sendThroughEntry seals the exit's layer alone, which the entry forwards unchanged.
func (n *network) sendThroughEntry(request onion.Request, lightKeys, _ *onion.Keys, watch *stopwatch) ([]byte, *onion.ExitLayer, error) {
	binding := binary.BigEndian.AppendUint16(append([]byte("dasnet/2 exit"), n.roster.ID[:]...), uint16(request.Entry))
	recipient, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(n.roster.Relays[request.Exit].OnionKey.Bytes())
	if err != nil {
		return nil, nil, err
	}
	encapsulatedKey, sender, err := hpke.NewSender(
		recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte("dasnet/2 layer"))
	if err != nil {
		return nil, nil, err
	}
	plaintext := []byte{byte(request.Class)}
	for _, seed := range request.Seeds {
		plaintext = append(plaintext, seed[:]...)
	}
	keys, err := sender.Export("dasnet/3 layer keys", chacha20poly1305.KeySize+len(lightKeys.Exit))
	if err != nil {
		return nil, nil, err
	}
	messageCipher, err := chacha20poly1305.New(keys[:chacha20poly1305.KeySize])
	if err != nil {
		return nil, nil, err
	}
	ciphertext := messageCipher.Seal(nil, make([]byte, chacha20poly1305.NonceSize), plaintext, request.Heights.Append(binding))
	copy(lightKeys.Exit[:], keys[chacha20poly1305.KeySize:])
	layer := onion.ExitLayer(append(encapsulatedKey, ciphertext...))
	watch.chargeTime(&n.lightNanoseconds)
	return layer[:], &layer, nil
}

// sendReplies sends the samples of each block of the span, even after the light node has left.
func (n *network) sendReplies(c *circuit, lightKeys, relayKeys *onion.Keys) error {
	sample := bytes.Repeat(c.Seeds[0][:], replySize/len(onion.Seed{}))
	var buffers [2][2 * replySize]byte
	watch := &stopwatch{start: time.Now()}
	for height := c.Heights.First; height <= min(c.Heights.Last, uint64(n.blockCount)); height++ {
		var hash header.Hash
		binary.BigEndian.PutUint64(hash[:], height)
		reply := relayKeys.Exit.SealReply(buffers[0][:0], &hash, sample)
		if n.pathLength == 3 {
			n.replyBytes.Add(int64(len(reply)))
			reply = relayKeys.Middle.WrapReply(buffers[1][:0], uint16(height-c.Heights.First), reply)
		}
		n.replyBytes.Add(int64(len(reply)))
		if watch.chargeTime(&n.relayNanoseconds); getBlockTime(height) > c.departure {
			continue
		}
		received, err := n.openReply(lightKeys, &hash, reply)
		if err != nil {
			return fmt.Errorf("open reply for height %d: %w", height, err)
		}
		if !bytes.Equal(received, sample) {
			return fmt.Errorf("reply for height %d differs from the exit's sample", height)
		}
		watch.chargeTime(&n.lightNanoseconds)
	}
	return nil
}

func (n *network) openReply(keys *onion.Keys, hash *header.Hash, reply []byte) ([]byte, error) {
	if n.pathLength == 3 {
		return keys.OpenReply(hash, reply)
	}
	aead, err := chacha20poly1305.New(keys.Exit[:])
	if err != nil {
		return nil, err
	}
	nonce, sealed := reply[:aead.NonceSize()], reply[aead.NonceSize():]
	return aead.Open(sealed[:0], nonce, sealed, hash[:])
}
