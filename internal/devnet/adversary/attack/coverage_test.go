package attack

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/internal/square"
)

// countDecodingCells returns the number of cells that always determine a square.
func countDecodingCells(k int) int { return 4*k*k - (k+1)*(k+1) + 1 }

// computeCoveringClientCount returns the fewest clients whose sampleCount
// distinct uniform samples cover countDecodingCells(k) with the given
// probability. It bounds the clients that adaptive disclosure can deceive. The
// number of uncovered cells is taken as normal, with its exact mean and variance.
func computeCoveringClientCount(k, sampleCount int, probability float64) int {
	cells, samples := float64(4*k*k), float64(sampleCount)
	missesOne := 1 - samples/cells
	missesTwo := missesOne * (1 - samples/(cells-1))
	quantile := math.Sqrt2 * math.Erfinv(2*probability-1)
	for clients := 2.0; ; clients++ {
		mean := cells * math.Pow(missesOne, clients)
		variance := mean + cells*(cells-1)*math.Pow(missesTwo, clients) - mean*mean
		if mean+quantile*math.Sqrt(variance) <= cells-float64(countDecodingCells(k))+0.5 {
			return int(clients)
		}
	}
}

// The figures are those of Al-Bassam, Sonnino and Buterin, "Fraud and Data Availability Proofs".
func TestCoverageMatchesPublishedFigures(t *testing.T) {
	for _, test := range []struct{ k, sampleCount, expected int }{
		{32, 10, 561}, {32, 20, 280}, {32, 50, 112}, {64, 10, 2258}, {64, 20, 1129}, {64, 50, 451},
	} {
		count := computeCoveringClientCount(test.k, test.sampleCount, 0.99)
		if count != test.expected {
			t.Errorf("k=%d, %d samples: %d clients, expected %d", test.k, test.sampleCount, count, test.expected)
		}
	}
	t.Logf("k=256, 32 samples: %d clients", computeCoveringClientCount(256, square.ShardCount, 0.99))
}

func TestSamplerCoversSquareAsComputed(t *testing.T) {
	const trialCount = 41
	sampled := header.Header{Commitment: square.Commitment{BlockLength: 1 << 20}}
	geometry := sampled.Commitment.Geometry()
	clientCounts := make([]int, trialCount)
	for trial := range clientCounts {
		sampled.Height++
		for covered := map[[2]int]bool{}; len(covered) < countDecodingCells(geometry.K); clientCounts[trial]++ {
			var secret sampler.Secret
			binary.BigEndian.PutUint64(secret[:], uint64(clientCounts[trial]))
			for shardIndex := range square.ShardCount {
				covered[[2]int{shardIndex, secret.DeriveCellIndex(sampled, shardIndex)}] = true
			}
		}
	}
	slices.Sort(clientCounts)
	median, expected := clientCounts[trialCount/2], computeCoveringClientCount(geometry.K, square.ShardCount, 0.5)
	if math.Abs(float64(median-expected)) > 0.01*float64(expected) {
		t.Errorf("a median of %d light nodes covers the square, expected %d within 1%%", median, expected)
	}
}
