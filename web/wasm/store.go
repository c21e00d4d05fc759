//go:build js

package main

import "syscall/js"

// browserStore implements light.Store with the class Store of ../src/store.ts.
type browserStore struct{ store js.Value }

func (s browserStore) Get(key string) ([]byte, error) {
	array, err := awaitPromise(s.store.Call("get", key))
	if err != nil || array.IsUndefined() {
		return nil, err
	}
	value := make([]byte, array.Length())
	js.CopyBytesToGo(value, array)
	return value, nil
}

func (s browserStore) Put(key string, value []byte) error {
	array := js.Global().Get("Uint8Array").New(len(value))
	js.CopyBytesToJS(array, value)
	_, err := awaitPromise(s.store.Call("put", key, array))
	return err
}

func (s browserStore) Delete(key string) error {
	_, err := awaitPromise(s.store.Call("delete", key))
	return err
}

func (s browserStore) List() ([]string, error) {
	array, err := awaitPromise(s.store.Call("list"))
	if err != nil {
		return nil, err
	}
	keys := make([]string, array.Length())
	for index := range keys {
		keys[index] = array.Index(index).String()
	}
	return keys, nil
}
