package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

func TestEachCertifiedHeaderOfAHeightHasItsOwnDeadline(t *testing.T) {
	for name, test := range map[string]struct{ blockAge, timeout time.Duration }{
		"recent blocks": {time.Second, 0},
		"old blocks":    {50 * time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client := connectRawClient(t, c, 0)
				served, omitted := c.CertifyBlock(1), c.NewBlock(1, 1)
				shardRoots := omitted.Square.RootList().ShardRoots()
				payload := dispersalproto.EncodeRecord(ledger.Record{
					Header: omitted.Header, ShardRoots: &shardRoots,
					Certificate:      headertest.Certify(t, c.Network, c.Keys, omitted.Hash),
					JointCertificate: headertest.CertifyJoint(t, c.Network, c.Keys, omitted.Hash),
				})
				for _, id := range c.Relays {
					c.GetRuntime(c.Producer).Mesh.Send(id, dispersalproto.KindRecord, transport.PriorityHigh, payload)
				}
				links.dropFrames(func(f frame) bool {
					return f.kind == relayproto.KindMiddleStatuses ||
						(f.kind == relayproto.KindMiddleReplies && links.decodeReplies(f).HeaderHash == omitted.Hash)
				})
				time.Sleep(test.blockAge)
				circuit := client.openCircuits(firstHeight, validPath)[0]
				time.Sleep(test.timeout)
				client.requireOneReply(t, circuit, served, nil)
				client.requireOneReply(t, circuit, omitted, onion.ErrExitLayer)
			})
		})
	}
}
