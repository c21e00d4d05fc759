//go:build js

package main

import (
	"context"
	"syscall/js"

	"github.com/baltra/dasnet/internal/base/jspromise"
)

// newPromise runs task on a goroutine, because a callback from JavaScript must
// not block. Aborting the AbortSignal signal cancels the task's context.
func newPromise(signal js.Value, task func(context.Context) (any, error)) js.Value {
	ctx, cancel := context.WithCancel(context.Background())
	onAbort := jspromise.NewCallback(func([]js.Value) { cancel() })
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
	executor := jspromise.NewCallback(func(arguments []js.Value) { go settle(arguments[0], arguments[1]) })
	defer executor.Release()
	return js.Global().Get("Promise").New(executor)
}
