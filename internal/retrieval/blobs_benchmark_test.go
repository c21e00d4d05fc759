package retrieval_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// BenchmarkBlobs measures a gateway's and a follower's work on the largest namespace of a block of the large load.
func BenchmarkBlobs(b *testing.B) {
	const length = 11 << 20
	cluster := retrievaltest.NewCluster(b, 6)
	signed := cluster.AddBlobBlock(1, retrievaltest.PackBlobs(map[string][][]byte{"a": {retrievaltest.GenerateData(1, length)}, "b": {make([]byte, 20<<20)}}))
	entry, fetcher := retrieval.Entry{Header: signed}, cluster.NewFetcher()
	readList := func(b *testing.B) blob.List {
		prove := func(offset, length int) ([]byte, error) {
			return fetcher.FetchProvenRange(b.Context(), signed, offset, length)
		}
		index, err := retrieval.ReadIndex(signed, prove)
		if err != nil {
			b.Fatal(err)
		}
		list, err := index.ReadBlobs(entry, "a", prove)
		if err != nil {
			b.Fatal(err)
		}
		return list
	}
	list := readList(b)
	b.Run("ServeAndRead", func(b *testing.B) {
		b.SetBytes(length)
		for b.Loop() {
			readList(b)
		}
	})
	b.Run("Verify", func(b *testing.B) {
		b.SetBytes(length)
		for b.Loop() {
			if _, err := retrieval.VerifyBlobs(list, func(retrieval.Entry) error { return nil }); err != nil {
				b.Fatal(err)
			}
		}
	})
}
