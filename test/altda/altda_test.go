// Package altda_test runs the OP Stack's Alt-DA client and derivation code against a devnet.
// It is a separate module so that dasnet does not depend on the OP Stack.
package altda_test

import (
	"bytes"
	"errors"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	altda "github.com/ethereum-optimism/optimism/op-alt-da"
	"github.com/ethereum-optimism/optimism/op-node/rollup/derive"
)

func TestOPStackClient(t *testing.T) {
	network := startDevnet(t)
	gatewayAddress, _ := network.startGateway(t, "--cache-size", "0") // Every read must reach the servers.
	producer, gateway := newClient(network.getProducerAddress()), newClient(gatewayAddress)

	var inputs [][]byte
	var commitments []altda.CommitmentData
	for _, size := range []int{1, 130_000, 8 << 20} {
		input := generateData(size)
		commitment, err := producer.SetInput(t.Context(), input)
		if err != nil {
			t.Fatalf("SetInput of %d bytes: %v", size, err)
		}
		if commitment.CommitmentType() != altda.GenericCommitmentType || commitment.Encode()[1] >= 127 {
			t.Fatalf("commitment %x is not generic with a layer byte below 127", commitment.Encode())
		}
		inputs, commitments = append(inputs, input), append(commitments, commitment)
	}
	checkReads := func(t *testing.T, client *altda.DAClient) {
		for i, commitment := range commitments {
			if actual, err := client.GetInput(t.Context(), commitment); err != nil || !bytes.Equal(actual, inputs[i]) {
				t.Errorf("GetInput of input %d returned %d bytes and error %v, expected the %d submitted bytes", i, len(actual), err, len(inputs[i]))
			}
		}
	}
	t.Run("ProducerReturnsInputs", func(t *testing.T) { checkReads(t, producer) })
	for name, address := range map[string]string{"Gateway": gatewayAddress, "Producer": network.getProducerAddress()} {
		t.Run("DerivationPassesInvalidCommitmentsAt"+name, func(t *testing.T) { checkInvalidCommitments(t, producer, address) })
	}
	t.Run("CommitmentOfAnotherLayerIsDiscardedOnlyOnRequest", func(t *testing.T) {
		expected := []byte("frame")
		valid := submitFrame(t, producer, expected)
		other := bytes.Clone(valid)
		other[layerOffset] ^= 1
		if _, err := deriveFrames(t.Context(), gatewayAddress, batchInbox{valid, other}); !errors.Is(err, derive.ErrTemporary) {
			t.Errorf("derivation ended with %v, expected a temporary error", err)
		}
		address, _ := network.startGateway(t, "--discard-other-layers")
		requireFrames(t, address, batchInbox{valid, other, valid}, expected, expected)
	})
	t.Run("OnlyFramesThatDerivationDropsAreRefused", func(t *testing.T) {
		largest, oversized := generateData(maxFrameLength), encodeFrame(t, generateData(maxFrameLength+1))
		if _, err := derive.ParseFrames(oversized); err == nil {
			t.Error("op-node accepts a frame above maxFrameLength")
		}
		if _, err := producer.SetInput(t.Context(), oversized); err == nil || !strings.HasSuffix(err.Error(), " 413") {
			t.Errorf("error for a frame above maxFrameLength is %v, expected status 413", err)
		}
		requireFrames(t, gatewayAddress, batchInbox{submitFrame(t, producer, largest)}, largest)
	})
	t.Run("DerivationPassesACertifiedOversizedFrame", func(t *testing.T) {
		address := network.startUnpinnedGateway(t)
		largest, oversized := generateData(maxFrameLength), encodeFrame(t, generateData(maxFrameLength+1))
		commitment := network.submitBlock(t, oversized)
		if actual, err := newClient(address).GetInput(t.Context(), commitment); err != nil || !bytes.Equal(actual, oversized) {
			t.Fatalf("GetInput returned %d bytes and error %v, expected the %d submitted bytes", len(actual), err, len(oversized))
		}
		requireFrames(t, address, batchInbox{commitment.TxData(), submitFrame(t, producer, largest)}, largest)
	})
	t.Run("CommandsOfTheGuideWork", func(t *testing.T) { checkGuide(t, network) })
	t.Run("ValidityHashInTheURLIsChecked", func(t *testing.T) {
		summary, err := exec.Command(network.binary, "network", "show", network.getNetworkPath()).Output()
		requireNoError(t, err)
		hash := regexp.MustCompile(`validity hash +(\w+)`).FindSubmatch(summary)[1]
		checkReads(t, newClient(string(hash)+"@"+gatewayAddress))
		if _, err := newClient(strings.Repeat("0", 64)+"@"+gatewayAddress).GetInput(t.Context(), commitments[0]); err == nil || !strings.Contains(err.Error(), "503") {
			t.Errorf("error with another hash is %v, expected status 503", err)
		}
	})
	storage := network.listNodes("storage")
	t.Run("GatewayReadsWithoutProducerAndOneThirdOfStorage", func(t *testing.T) {
		killNodes(t, append(network.listNodes("producer"), storage[:len(storage)/3]...))
		checkReads(t, gateway)
	})
	t.Run("OutageIsTemporaryError", func(t *testing.T) {
		killNodes(t, append(network.listNodes("relay"), storage[len(storage)/3:]...))
		if _, err := gateway.GetInput(t.Context(), commitments[2]); err == nil || !strings.Contains(err.Error(), "503") {
			t.Errorf("error is %v, expected status 503", err)
		}
	})
}
