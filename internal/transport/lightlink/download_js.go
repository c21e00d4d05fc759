package lightlink

import (
	"context"
	"fmt"
	"net/url"
	"syscall/js"

	"github.com/baltra/dasnet/internal/base/jspromise"
)

// Download sends a GET request without credentials or a referrer, and returns the reply's status and body.
// It fails if the body exceeds maxLength. It uses fetch directly, because net/http would add megabytes to the module.
func (d *Dialer) Download(ctx context.Context, target *url.URL, maxLength int) (statusCode int, body []byte, err error) {
	controller := js.Global().Get("AbortController").New()
	defer controller.Call("abort")
	defer context.AfterFunc(ctx, func() { controller.Call("abort") })()
	options := map[string]any{"signal": controller.Get("signal"), "credentials": "omit", "referrerPolicy": "no-referrer", "cache": "no-store"}
	response, err := jspromise.Await(js.Global().Call("fetch", target.String(), options))
	if err != nil {
		return 0, nil, err
	}
	if !response.Get("body").Truthy() {
		return response.Get("status").Int(), nil, nil
	}
	for reader := response.Get("body").Call("getReader"); ; {
		result, err := jspromise.Await(reader.Call("read"))
		if err != nil || result.Get("done").Bool() {
			return response.Get("status").Int(), body, err
		}
		chunk, start := result.Get("value"), len(body)
		if start+chunk.Length() > maxLength {
			return 0, nil, fmt.Errorf("the reply exceeds %d bytes", maxLength)
		}
		body = append(body, make([]byte, chunk.Length())...)
		js.CopyBytesToGo(body[start:], chunk)
	}
}
