package relay_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

func TestEmptyFramesOfAnExitCauseNoDummies(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		connectRawClient(t, c, 0).openCircuits(firstSpan, slices.Repeat([]onion.Path{validPath}, 100)...)
		empty := relayproto.Replies{Height: 1, LastBatchID: math.MaxUint64, ReplySize: 2000}
		payload := slices.Concat(empty.Encode()...)
		for range 50 {
			links.injectFrames(frame{validPath.Exit, validPath.Middle, relayproto.KindMiddleReplies, payload})
		}
		time.Sleep(answerDelay)
		forwardedSize := 0
		for _, f := range links.listSent(relayproto.KindEntryReplies) {
			forwardedSize += len(f.payload)
		}
		if forwardedSize != 0 {
			t.Errorf("the middle forwarded %d bytes for %d bytes without a reply", forwardedSize, 50*len(payload))
		}
	})
}
