package storage

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

func newKey(height uint64, variant byte) shardstore.Key {
	return shardstore.Key{Height: height, Hash: header.Hash{variant}}
}

// openAndClaim opens the record at path and persists a claim for each key.
func openAndClaim(t *testing.T, path string, keys ...shardstore.Key) *signingRecord {
	t.Helper()
	record, err := openSigningRecord(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range keys {
		if !record.claimHeight(key) {
			t.Fatalf("claim of height %d refused", key.Height)
		}
		if err := record.persistClaim(key.Height); err != nil {
			t.Fatal(err)
		}
	}
	return record
}

func TestSigningRecordRefusesSecondHeaderAfterReopen(t *testing.T) {
	path := filepath.Join(t.TempDir(), SigningRecordFileName)
	openAndClaim(t, path, newKey(7, 1), newKey(8, 1), newKey(8+slotCount, 1))
	record := openAndClaim(t, path, newKey(7, 1), newKey(6, 2))
	for _, key := range []shardstore.Key{newKey(7, 2), newKey(8, 2), newKey(8+slotCount, 2)} {
		if record.claimHeight(key) {
			t.Errorf("second header of height %d accepted", key.Height)
		}
	}
}

func TestSigningRecordIsRewrittenAfterDeletion(t *testing.T) {
	path := filepath.Join(t.TempDir(), SigningRecordFileName)
	record := openAndClaim(t, path, newKey(1, 1), newKey(2, 1))
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if err := record.persistClaim(2); err != nil {
		t.Fatal(err)
	}
	if !openAndClaim(t, path).hasClaim(newKey(1, 1)) {
		t.Error("claim of height 1 was lost")
	}
}

func TestSigningRecordKeepsSlotsBesideCorruptSlot(t *testing.T) {
	path := filepath.Join(t.TempDir(), SigningRecordFileName)
	corrupt, intact := encodeSlot(newKey(slotCount, 1)), encodeSlot(newKey(1, 1))
	corrupt[20] ^= 1
	if err := os.WriteFile(path, append(corrupt[:], intact[:]...), 0o600); err != nil {
		t.Fatal(err)
	}
	if claims := openAndClaim(t, path).listClaims(); len(claims) != 1 || claims[0] != newKey(1, 1) {
		t.Errorf("claims %v, expected only height 1", claims)
	}
}

func FuzzDecodeSlot(f *testing.F) {
	seed := encodeSlot(newKey(9, 3))
	f.Add(seed[:])
	f.Fuzz(func(t *testing.T, data []byte) {
		var slot [slotSize]byte
		copy(slot[:], data)
		if key, err := decodeSlot(slot); err == nil && key.Height != 0 {
			if decoded, err := decodeSlot(encodeSlot(key)); err != nil || decoded != key {
				t.Errorf("round trip of %v gave %v, %v", key, decoded, err)
			}
		}
	})
}
