package light_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

const gatewayAddress, gatewayURL = "gateway.test:80", "http://gateway.test"

// fakeGateway answers every request with a proof from block, after editProof has changed it.
type fakeGateway struct {
	block        storagetest.Block
	editProof    func(*rangeproof.Proof)
	requestCount atomic.Int64
}

func (g *fakeGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	g.requestCount.Add(1)
	proof := rangeproof.Proof{Header: g.block.Header}
	proof.Offset, _ = strconv.Atoi(request.FormValue("offset"))
	proof.Length, _ = strconv.Atoi(request.FormValue("length"))
	g.editProof(&proof)
	cells, err := rangeproof.ProveWithRoots(g.block.Square.Geometry(), g.block.Square.RootList(), g.block.Square.Block(), proof.Offset, proof.Length)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	proof.Cells = append(proof.Cells, cells[min(len(proof.Cells), len(cells)):]...)
	_, _ = writer.Write(proof.Encode())
}

// startWallet returns a node whose Dial reaches the relays and the returned gateway.
func startWallet(t *testing.T, c *relaytest.Cluster) (*light.Node, *fakeGateway) {
	gateway, listener := &fakeGateway{editProof: func(*rangeproof.Proof) {}}, transporttest.NewListener()
	server := &http.Server{Handler: gateway}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return c.StartLightNode(light.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == gatewayAddress {
			return listener.Dial(ctx, network, address)
		}
		return c.Dial(ctx, network, address)
	}}), gateway
}

func TestReadReturnsBytesOnlyOfAnAvailableBlockAndAValidProof(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node, gateway := startWallet(t, c)
		blocks := c.CertifyBlocks(1, 2)
		gateway.block = blocks[0]
		selected := light.Range{Height: 1, Offset: 70, Length: 200}
		for _, selected.HeaderHash = range []light.Hash{{}, blocks[0].Hash} {
			inclusion, err := node.ReadRange(t.Context(), gatewayURL, selected)
			if err != nil || inclusion.Status != light.StatusAvailable || inclusion.HeaderHash != blocks[0].Hash || !bytes.Equal(inclusion.Data, blocks[0].Square.Block()[70:270]) {
				t.Errorf("ReadRange = %+v, %v, expected the range of the available block", inclusion, err)
			}
		}
		for name, forge := range map[string]func(){
			"another block": func() { gateway.block = blocks[1] },
			"cells of that block": func() {
				gateway.block, gateway.editProof = blocks[1], func(p *rangeproof.Proof) { p.Header = blocks[0].Header }
			},
			"another offset":  func() { gateway.editProof = func(p *rangeproof.Proof) { p.Offset++ } },
			"shorter range":   func() { gateway.editProof = func(p *rangeproof.Proof) { p.Length-- } },
			"changed bytes":   func() { gateway.editProof = func(p *rangeproof.Proof) { p.Cells = []byte("forged") } },
			"oversized reply": func() { gateway.editProof = func(p *rangeproof.Proof) { p.Cells = make([]byte, 1<<20) } },
			"refusal":         func() { gateway.editProof = func(p *rangeproof.Proof) { p.Length = 0 } },
		} {
			gateway.block, gateway.editProof = blocks[0], func(*rangeproof.Proof) {}
			forge()
			if inclusion, err := node.ReadRange(t.Context(), gatewayURL, selected); err == nil || inclusion.Data != nil || !strings.Contains(err.Error(), "gateway") {
				t.Errorf("%s: ReadRange = %+v, %v, expected an error that names the gateway", name, inclusion, err)
			}
		}
	})
}

func TestGatewayIsNotAskedAboutABlockThatIsNotAvailable(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node, gateway := startWallet(t, c)
		gateway.block = c.CertifyBlock(1)
		disperseMisencodedBlock(c, 2)
		for selected, expected := range map[light.Range]string{
			{Height: 2, Length: 1}: light.ErrRejected.Error(), {Height: 3, Length: 1}: context.DeadlineExceeded.Error(),
			{Height: 1, HeaderHash: light.Hash{1}, Length: 1}:      context.DeadlineExceeded.Error(),
			{Height: 2, HeaderHash: gateway.block.Hash, Length: 1}: "has height 1",
			{Length: 1}: "height 0", {Height: 1}: "is empty", {Height: 1, Offset: -1, Length: 1}: "offset -1",
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			if inclusion, err := node.ReadRange(ctx, gatewayURL, selected); err == nil || !strings.Contains(err.Error(), expected) || inclusion.Data != nil {
				t.Errorf("ReadRange(%+v) = %+v, %v, expected the error %q", selected, inclusion, err, expected)
			}
			cancel()
		}
		if _, err := node.ReadRange(t.Context(), "gateway.test", light.Range{Height: 1, Length: 1}); err == nil || gateway.requestCount.Load() > 0 {
			t.Errorf("error is %v after %d requests, expected an invalid URL and no request", err, gateway.requestCount.Load())
		}
	})
}

func TestReadCommitmentRefusesOneThatTheRollupIgnores(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node, gateway := startWallet(t, c)
		gateway.block = c.CertifyBlock(1)
		signed, data := gateway.block.Header, gateway.block.Square.Block()
		joint := headertest.CertifyJoint(t, c.Network, c.Keys, signed.Hash())
		valid := altda.EncodeRange(signed, joint, 5, 100)
		for commitment, expected := range map[string][]byte{string(valid): data[5:105], "\x01" + string(valid): data[5:105], string(altda.Encode(signed, joint)): data} {
			if inclusion, err := node.ReadCommitment(t.Context(), gatewayURL, []byte(commitment)); err != nil || !bytes.Equal(inclusion.Data, expected) {
				t.Errorf("commitment %.12x has %d bytes and error %v, expected %d bytes", commitment, len(inclusion.Data), err, len(expected))
			}
		}
		for _, invalid := range [][]byte{
			nil, valid[:len(valid)-1], altda.EncodeRange(signed, joint, len(data), 1),
			altda.EncodeRange(signed, headertest.CertifyJoint(t, c.Network, c.Keys, light.Hash{1}), 5, 100),
		} {
			if inclusion, err := node.ReadCommitment(t.Context(), gatewayURL, invalid); !errors.Is(err, light.ErrInvalidCommitment) || inclusion.Data != nil {
				t.Errorf("commitment %.12x has %d bytes and error %v, expected ErrInvalidCommitment", invalid, len(inclusion.Data), err)
			}
		}
	})
}
