package relay_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
)

func TestExitCannotMarkOneCircuitWithAStatus(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		kept, refused := client.openCircuits(firstSpan, validPath, validPath), client.openCircuits(firstSpan, validPath, validPath)
		requests := links.listRequests(relayproto.KindExitRequests)
		payload := relayproto.EncodeStatuses([]relayproto.Status{{CircuitID: requests[1].CircuitID}, {CircuitID: requests[2].CircuitID}})
		links.injectFrames(frame{validPath.Exit, validPath.Middle, relayproto.KindMiddleStatuses, payload})
		time.Sleep(answerDelay)
		client.requireState(t, lightproto.CircuitEstablished, kept...)
		client.requireState(t, lightproto.CircuitOverloaded, refused...)
	})
}

func TestMiddleSealsARepeatedReplyUnderANewNonce(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuit, block := client.openCircuits(firstSpan, validPath)[0], c.NewBlock(1, 0)
		push := interceptPush(c, links, block)
		empty := frame{push.senderIndex, push.receiverIndex, push.kind, links.decodeReplies(push).Encode()[0]}
		for _, injected := range []frame{empty, push, push} {
			links.injectFrames(injected)
			time.Sleep(answerDelay)
		}
		replies := client.listReplies(circuit, block.Hash)
		if len(replies) != 3 {
			t.Fatalf("%d replies, expected 3", len(replies))
		}
		for index, reply := range replies {
			if next := replies[(index+1)%len(replies)]; bytes.Equal(reply[:2], next[:2]) || bytes.Equal(reply[2:], next[2:]) {
				t.Errorf("reply %d shares its counter or its ciphertext with the next", index)
			}
		}
	})
}
