package retrieval_test

import (
	"bytes"
	"testing"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestBlockAboveALoweredMaxBlockSizeIsFound(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	data := retrievaltest.GenerateData(1, 2000)
	expected := cluster.AddBlock(1, data)
	cluster.Network.MaxBlockSize = len(data) - 1
	fetcher := cluster.NewFetcher()
	if latest, err := fetcher.FindLatest(t.Context()); err != nil || latest.Certified.Header != expected {
		t.Errorf("FindLatest returned height %d and error %v, expected height 1", latest.Certified.Header.Height, err)
	}
	entry, err := fetcher.FindByHeight(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := fetcher.FetchBlock(t.Context(), entry.Header); !bytes.Equal(actual, data) {
		t.Errorf("FetchBlock returned %d bytes and error %v, expected the block", len(actual), err)
	}
}
