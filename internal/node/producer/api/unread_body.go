package api

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

// Limits of discardRefusedBody.
const (
	maxDiscardedLength  = 2 * square.MaxBlockLength
	discardTimeout      = 30 * time.Second
	discardStallTimeout = 3 * time.Second
)

// discardRefusedBody reads the rest of a request that this producer would refuse again. Closing the connection instead would
// reset it, and a client that is still sending would report a broken pipe and retry.
func discardRefusedBody(writer http.ResponseWriter, request *http.Request, refusal error) {
	isPermanent := errors.Is(refusal, blocklog.ErrTooLarge) || errors.Is(refusal, errInvalid) || errors.Is(refusal, sequencer.ErrStandby)
	isAwaitingReply := request.Header.Get("Expect") != "" && request.ContentLength > 0
	if !isPermanent || isAwaitingReply || request.ContentLength == 0 || request.ContentLength > maxDiscardedLength {
		return
	}
	controller, body := http.NewResponseController(writer), io.LimitReader(request.Body, maxDiscardedLength)
	for start := time.Now(); time.Since(start) < discardTimeout && controller.SetReadDeadline(time.Now().Add(discardStallTimeout)) == nil; {
		if _, err := io.CopyN(io.Discard, body, service.ProgressUnit); err != nil {
			return
		}
	}
}
