package light_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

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
	refuseDial := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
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
