package client_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func proveRange(block string, offset, length int) []byte {
	ctx, reader := context.Background(), client.NewReader(loadNetwork(), client.ReaderOptions{})
	defer reader.Close()
	certified := requireValue(reader.FindByHash(ctx, submitBlock(block).HeaderHash))
	return requireValue(reader.ProveRange(ctx, certified, offset, length))
}

func ExampleVerifyRangeProof() {
	proof := proveRange("deposit,withdrawal,transfer", 8, 10)

	proven, err := client.VerifyRangeProof(loadNetwork(), proof)
	fmt.Println(proven.Offset, string(proven.Data), err)
	// Output: 8 withdrawal <nil>
}

// A change of the offset or the length may select other bytes of the same cells, which is still true.
func TestChangedRangeProofProvesNothingFalse(t *testing.T) {
	network, block := loadNetwork(), retrievaltest.GenerateData(1, 70_001)
	proof := proveRange(string(block), 69_900, 100)
	expected := requireValue(client.VerifyRangeProof(network, proof))
	const checksumSize = 4
	for index := range len(proof) - checksumSize {
		changed := bytes.Clone(proof[:len(proof)-checksumSize])
		changed[index] ^= 1 << (index % 8)
		actual, err := client.VerifyRangeProof(network, wire.AppendChecksum(changed))
		isOtherRange := actual.Offset != expected.Offset || len(actual.Data) != len(expected.Data)
		if err == nil && (!isOtherRange || !bytes.HasPrefix(block[actual.Offset:], actual.Data)) {
			t.Errorf("proof with a change of byte %d was accepted for offset %d and length %d", index, actual.Offset, len(actual.Data))
		}
		if _, err := client.VerifyRangeProof(network, wire.AppendChecksum(changed[:index])); err == nil {
			t.Errorf("proof truncated to %d bytes was accepted", index)
		}
	}
	other, _ := rostertest.NewNetwork(t, 6, 6)
	if _, err := client.VerifyRangeProof(other, proof); err == nil {
		t.Error("proof was accepted for another network")
	}
}
