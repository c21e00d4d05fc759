package lightproto_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

func TestLargestUploadFitsBehindAnAlmostFullBatch(t *testing.T) {
	// This bounds the message's type, its length and the index of the middle relay.
	const maxFramingSize = 64
	if size := lightproto.MaxUplinkBatchSize - 1 + maxFramingSize + onion.MaxUploadSize; size > lightlink.MaxUplinkSize {
		t.Errorf("a link message may have %d bytes, expected at most %d", size, lightlink.MaxUplinkSize)
	}
}
