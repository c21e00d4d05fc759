package client_test

import (
	"testing"

	"github.com/baltra/dasnet/client"
)

func TestRangeProofStaysValidAboveALoweredMaxBlockSize(t *testing.T) {
	network, proof := loadNetwork(), proveRange("deposit,withdrawal", 8, 10)
	network.MaxBlockSize = 1
	if proven, err := client.VerifyRangeProof(network, proof); string(proven.Data) != "withdrawal" {
		t.Errorf("VerifyRangeProof returned %q and error %v, expected \"withdrawal\"", proven.Data, err)
	}
}
