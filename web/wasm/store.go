//go:build js

package main

import (
	"syscall/js"

	"github.com/baltra/dasnet/internal/base/jspromise"
)

// browserStore implements light.Store with the class Store of ../src/store.ts.
type browserStore struct {
	store js.Value
	// prefetched holds each value from List until its first Get. A starting node
	// reads every key, and one transaction per key would delay its first verdict.
	prefetched map[string][]byte
}

func newBrowserStore(store js.Value) browserStore {
	return browserStore{store: store, prefetched: make(map[string][]byte)}
}

func (s browserStore) Get(key string) ([]byte, error) {
	if value, found := s.prefetched[key]; found {
		delete(s.prefetched, key)
		return value, nil
	}
	array, err := jspromise.Await(s.store.Call("get", key))
	if err != nil || array.IsUndefined() {
		return nil, err
	}
	return copyArray(array), nil
}

func (s browserStore) Put(key string, value []byte) error {
	delete(s.prefetched, key)
	array := js.Global().Get("Uint8Array").New(len(value))
	js.CopyBytesToJS(array, value)
	_, err := jspromise.Await(s.store.Call("put", key, array))
	return err
}

func (s browserStore) Delete(key string) error {
	delete(s.prefetched, key)
	_, err := jspromise.Await(s.store.Call("delete", key))
	return err
}

func (s browserStore) List() ([]string, error) {
	entries, err := jspromise.Await(s.store.Call("list"))
	if err != nil {
		return nil, err
	}
	keyArray, valueArray := entries.Index(0), entries.Index(1)
	keys := make([]string, keyArray.Length())
	for index := range keys {
		keys[index] = keyArray.Index(index).String()
		s.prefetched[keys[index]] = copyArray(valueArray.Index(index))
	}
	return keys, nil
}

func copyArray(array js.Value) []byte {
	value := make([]byte, array.Length())
	js.CopyBytesToGo(value, array)
	return value
}
