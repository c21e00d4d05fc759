package producer_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/square"
)

// encodeReservation returns a slot of a reservation file of commit 22014cf.
func (f *fixture) encodeReservation(signed header.Header, key string, isDelivered bool) []byte {
	hash, digest := signed.Hash(), header.HashKey(key)
	body := slices.Concat(binary.BigEndian.AppendUint64([]byte{1}, signed.Height), hash[:], digest[:])
	body = wire.AppendBool(binary.BigEndian.AppendUint64(body, uint64(time.Now().UnixMilli())), isDelivered)
	signature := ed25519.Sign(f.Keys[f.Producer].Identity, slices.Concat([]byte("dasnet/reservation/v1"), f.Network.ID[:], body))
	slot := wire.AppendChecksum(append(body, signature...))
	return append(slot, make([]byte, 256-len(slot))...)
}

func (f *fixture) signVersion1(height uint64, data string) header.Header {
	extended, err := square.ExtendVersion1([]byte(data))
	f.RequireNoError(err)
	return header.Sign(f.Network, f.Keys[f.Producer], height, extended.Commitment())
}

// resetServers leaves the servers with no term, and storage nodes 0 to 4 with reservations.
func (f *fixture) resetServers(reservations ...[]byte) {
	f.RequireNoError(f.stop())
	f.StopNodes(f.listServers(0, 6)...)
	f.RemovePath(term.FileName, f.listServers(0, 6)...)
	for _, node := range f.Storage[:5] {
		f.RequireNoError(os.WriteFile(f.GetPath(node, "reservations-v1"), slices.Concat(reservations...), 0o600))
	}
	f.startServers(f.listServers(0, 6)...)
}

func TestReservationsOfServersKeepTheirKeysAndHeightsWithoutTheProducersDisk(t *testing.T) {
	runCustomTest(t, setup{configure: setRetention(2 * time.Minute)}, func(t *testing.T, f *fixture) {
		sent, moved, reserved := f.signVersion1(1, "sent"), f.signVersion1(2, "sent"), f.signVersion1(3, "reserved")
		f.resetServers(
			f.encodeReservation(sent, "first", true), f.encodeReservation(sent, "joined", true), f.encodeReservation(sent, "too late", false),
			f.encodeReservation(moved, "first", false), make([]byte, 256), f.encodeReservation(reserved, "unsent", false),
		)
		for range 2 {
			f.restartProducer(t.TempDir())
			f.waitUntilProducerIsReady()
			f.submitWithKey("other bytes", "first", http.StatusUnprocessableEntity, 0)
			for key, expected := range map[string]header.Header{"first": sent, "joined": sent, "unsent": reserved} {
				data := map[uint64]string{1: "sent", 3: "reserved"}[expected.Height]
				if receipt := f.submitWithKey(data, key, http.StatusOK, expected.Height); receipt.Hash != expected.Hash() {
					t.Errorf("key %q has header %s, expected %s", key, receipt.Hash, expected.Hash())
				}
			}
			f.submitWithKey("sent", "too late", http.StatusOK, 4)
		}
		time.Sleep(f.Network.Retention)
		f.StopNodes(f.Storage[0])
		f.startServers(f.Storage[0])
		if _, err := os.Stat(f.GetPath(f.Storage[0], "reservations-v1")); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("expired reservations have status %v, expected their deletion", err)
		}
	})
}

func TestPendingBlockOfVersion1KeepsItsHeaderAndItsKeys(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.resetServers()
		signed, first, joined := f.signVersion1(1, "block"), header.HashKey("first"), header.HashKey("joined")
		disk := t.TempDir()
		prefix := filepath.Join(disk, blocklog.PendingDirectoryName, fmt.Sprintf("%020d-%s", 1, signed.Hash()))
		f.RequireNoError(errors.Join(
			os.Mkdir(filepath.Dir(prefix), 0o700), os.WriteFile(fmt.Sprintf("%s-%x.block", prefix, first), []byte("block"), 0o600),
			os.WriteFile(prefix+".keys", wire.AppendChecksum(slices.Concat([]byte{1, 0, 0, 0, 2}, first[:], joined[:])), 0o600),
		))
		for range 2 {
			f.restartProducer(disk)
			for _, key := range []string{"joined", "first"} {
				if receipt := f.submitWithKey("block", key, http.StatusOK, 1); receipt.Hash != signed.Hash() {
					t.Errorf("key %q has header %s, expected %s", key, receipt.Hash, signed.Hash())
				}
			}
		}
		f.requireIdle()
	})
}

func TestReservationsSurviveTheReplacementOfEveryDiskInTurn(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.resetServers(f.encodeReservation(f.signVersion1(1, "block"), "key", true))
		for index := range 6 {
			f.eraseServers(f.listServers(index, index+1)...)
			time.Sleep(5 * time.Second)
		}
		f.StopNodes(f.listServers(0, 6)...)
		f.startServers(f.listServers(0, 6)...)
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		f.submitWithKey("other bytes", "key", http.StatusUnprocessableEntity, 0)
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}
