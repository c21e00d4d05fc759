package mobile

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

func TestReadsReturnVerifiedBytesOrTheReason(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		block, listener := c.CertifyBlock(1), transporttest.NewListener()
		cells, err := rangeproof.ProveWithRoots(block.Square.Geometry(), block.Square.RootList(), block.Square.Block(), 3, 10)
		c.RequireNoError(err)
		gateway := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(rangeproof.Proof{Header: block.Header, Offset: 3, Length: 10, Cells: cells}.Encode())
		})}
		go func() { _ = gateway.Serve(listener) }()
		defer gateway.Close()
		node := &Node{node: c.StartLightNode(light.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == "gateway.test:80" {
				return listener.Dial(ctx, network, address)
			}
			return c.Dial(ctx, network, address)
		}})}
		checkInclusion := func(inclusion *Inclusion, err error) {
			t.Helper()
			if err != nil || inclusion.HeaderHash != block.Hash.String() || inclusion.Offset != 3 || !bytes.Equal(inclusion.Data, block.Square.Block()[3:13]) {
				t.Errorf("inclusion = %+v, %v, expected 10 bytes of block 1", inclusion, err)
			}
		}
		checkInclusion(node.ReadRange("http://gateway.test", 1, "", 3, 10, 10_000))
		checkInclusion(node.ReadRange("http://gateway.test", 1, block.Hash.String(), 3, 10, 10_000))
		checkInclusion(node.ReadCommitment("http://gateway.test", altda.EncodeRange(block.Header, headertest.CertifyJoint(t, c.Network, c.Keys, block.Hash), 3, 10), 10_000))
		if _, err := node.ReadRange("http://gateway.test", 2, "", 3, 10, 1000); err == nil || !strings.Contains(err.Error(), node.node.GetVerdict(2).Reason) {
			t.Errorf("error is %v, expected the reason of the unknown verdict", err)
		}
	})
}
