//go:build js

// Package jspromise lets a goroutine wait for a JavaScript promise.
package jspromise

import (
	"errors"
	"syscall/js"
)

// Await blocks the calling goroutine until promise settles.
func Await(promise js.Value) (result js.Value, err error) {
	settled := make(chan struct{})
	onResult := NewCallback(func(arguments []js.Value) {
		result = arguments[0]
		close(settled)
	})
	defer onResult.Release()
	onError := NewCallback(func(arguments []js.Value) {
		err = errors.New(js.Global().Call("String", arguments[0]).String())
		close(settled)
	})
	defer onError.Release()
	promise.Call("then", onResult, onError)
	<-settled
	return result, err
}

// NewCallback returns a function without a result. The caller must release it.
func NewCallback(callback func(arguments []js.Value)) js.Func {
	return js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		callback(arguments)
		return nil
	})
}
