package api

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/packer"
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
	isPermanent := slices.ContainsFunc([]error{blocklog.ErrTooLarge, errInvalid, errNotPermitted, errQuota, packer.ErrBacklog, sequencer.ErrStandby},
		func(class error) bool { return errors.Is(refusal, class) })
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
