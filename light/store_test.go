package light_test

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

func refuseDial(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }

func TestStoresKeepReplaceAndDeleteValues(t *testing.T) {
	directoryStore, err := light.OpenDirectoryStore(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directoryStore.Close()
	for name, store := range map[string]light.Store{"memory": light.NewMemoryStore(), "directory": directoryStore} {
		err := errors.Join(store.Put("a", []byte("1")), store.Put("a", []byte("2")), store.Put("b", []byte("3")), store.Delete("b"), store.Delete("absent"))
		replaced, getError := store.Get("a")
		deleted, deletedError := store.Get("b")
		keys, listError := store.List()
		if err := errors.Join(err, getError, deletedError, listError); err != nil || string(replaced) != "2" || deleted != nil || !slices.Equal(keys, []string{"a"}) {
			t.Errorf("%s store: a = %q, b = %q, keys = %q, error = %v", name, replaced, deleted, keys, err)
		}
	}
}

func TestDirectoryStoreIsLockedUntilClose(t *testing.T) {
	path := t.TempDir()
	for range 2 {
		store, err := light.OpenDirectoryStore(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := light.OpenDirectoryStore(path); err == nil || !strings.Contains(err.Error(), "already in use") {
			t.Errorf("second OpenDirectoryStore = %v, expected it to be refused", err)
		}
		if err := store.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestStartNamesTheCauseOfABadConfiguration(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	otherNetwork, _ := rostertest.NewNetwork(t, 6, 6)
	foreignStore, newerStore := light.NewMemoryStore(), light.NewMemoryStore()
	node, err := light.Start(light.Config{Network: otherNetwork, Store: foreignStore, Dial: refuseDial})
	if err := errors.Join(err, newerStore.Put("secret", []byte{0: 2, 32: 0})); err != nil {
		t.Fatal(err)
	}
	node.Close()
	for expected, config := range map[string]light.Config{
		"Network is nil":               {},
		"is negative":                  {Network: network, Retention: -1},
		"store belongs to network":     {Network: network, Store: foreignStore},
		"unsupported format version 2": {Network: network, Store: newerStore},
	} {
		config.Dial = refuseDial
		if _, err := light.Start(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Start = %v, expected an error containing %q", err, expected)
		}
	}
}

func TestDirectoryStoreRemovesTemporaryFileOfKilledProcess(t *testing.T) {
	temporaryPath := filepath.Join(t.TempDir(), ".progress.123456.tmp")
	if err := os.WriteFile(temporaryPath, []byte("partial"), 0o600); err != nil {
		t.Fatal(err)
	}
	store, err := light.OpenDirectoryStore(filepath.Dir(temporaryPath))
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if _, err := os.Stat(temporaryPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat of the temporary file = %v, expected %v", err, fs.ErrNotExist)
	}
}

func TestStartRepairsCorruptNetworkKeyOrNamesTheRemedy(t *testing.T) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	intact := append([]byte{1}, network.ID[:]...)
	flipped := slices.Clone(intact)
	flipped[5] ^= 1
	for name, test := range map[string]struct {
		value                  []byte
		hasRecords, isRepaired bool
	}{
		"flipped bit":           {flipped, true, true},
		"truncated":             {intact[:20], true, true},
		"empty without records": {[]byte{}, false, true},
		"empty with records":    {[]byte{}, true, false},
		"newer version":         {append([]byte{2}, network.ID[:]...), true, false},
	} {
		store := light.NewMemoryStore()
		_ = store.Put("network", test.value)
		if test.hasRecords {
			_ = store.Put("progress", []byte{2})
		}
		node, err := light.Start(light.Config{Network: network, Store: store, Dial: refuseDial})
		if err == nil {
			node.Close()
		} else if test.isRepaired || !strings.Contains(err.Error(), "delete that key") {
			t.Errorf("%s: Start = %v", name, err)
		}
		if stored, _ := store.Get("network"); slices.Equal(stored, intact) != test.isRepaired {
			t.Errorf("%s: stored value %x, expected isRepaired = %t", name, stored, test.isRepaired)
		}
	}
}
