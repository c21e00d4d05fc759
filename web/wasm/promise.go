//go:build js

package main

import (
	"context"
	"errors"
	"syscall/js"
)

// newPromise runs task on a goroutine, because a callback from JavaScript must
// not block. Aborting the AbortSignal signal cancels the task's context.
func newPromise(signal js.Value, task func(context.Context) (any, error)) js.Value {
	ctx, cancel := context.WithCancel(context.Background())
	onAbort := newCallback(func([]js.Value) { cancel() })
	signal.Set("onabort", onAbort)
	settle := func(resolve, reject js.Value) {
		result, err := task(ctx)
		signal.Set("onabort", nil)
		onAbort.Release()
		if err != nil {
			reject.Invoke(js.Global().Get("Error").New(err.Error()))
		} else {
			resolve.Invoke(result)
		}
	}
	executor := newCallback(func(arguments []js.Value) { go settle(arguments[0], arguments[1]) })
	defer executor.Release()
	return js.Global().Get("Promise").New(executor)
}

// awaitPromise blocks the calling goroutine until promise settles.
func awaitPromise(promise js.Value) (result js.Value, err error) {
	settled := make(chan struct{})
	onResult := newCallback(func(arguments []js.Value) {
		result = arguments[0]
		close(settled)
	})
	defer onResult.Release()
	onError := newCallback(func(arguments []js.Value) {
		err = errors.New(js.Global().Call("String", arguments[0]).String())
		close(settled)
	})
	defer onError.Release()
	promise.Call("then", onResult, onError)
	<-settled
	return result, err
}

func newCallback(callback func(arguments []js.Value)) js.Func {
	return js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		callback(arguments)
		return nil
	})
}
