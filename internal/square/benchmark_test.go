package square

import (
	"fmt"
	"testing"
)

func BenchmarkExtend(b *testing.B) {
	for _, length := range []int{64 << 10, 1 << 20, 3 << 20, referenceBlockLength, MaxBlockLength} {
		b.Run(fmt.Sprintf("%dKiB", length>>10), func(b *testing.B) {
			block := newBlock(length)
			for b.Loop() {
				s, err := Extend(block)
				requireSuccess(b, err)
				s.Release()
			}
		})
	}
}

// runDecoderBenchmark times addInput on a new decoder, then Decode.
func runDecoderBenchmark(b *testing.B, commitment Commitment, addInput func(*Decoder)) {
	for b.Loop() {
		decoder, err := NewDecoder(commitment)
		requireSuccess(b, err)
		addInput(decoder)
		decoded, err := decoder.Decode()
		requireSuccess(b, err)
		decoded.Release()
		decoder.Release()
	}
}

// BenchmarkVerifyBlock measures what each server does for a block. A broadcast has a quarter more rows than K, of which the first K to arrive count.
func BenchmarkVerifyBlock(b *testing.B) {
	for _, length := range []int{referenceBlockLength, MaxBlockLength} {
		s := extendBlock(b, newBlock(length))
		g := s.Geometry()
		run := func(name string, rows []int) {
			b.Run(fmt.Sprintf("%dMiB/%s", length>>20, name), func(b *testing.B) {
				runDecoderBenchmark(b, s.Commitment(), func(decoder *Decoder) { addRows(b, decoder, s, rows) })
			})
		}
		run("systematic", listRange(0, g.K))
		run("broadcast", newRandom(1).Perm(g.K * 5 / 4)[:g.K])
		run("random", newRandom(1).Perm(g.Width())[:g.K])
	}
}

func BenchmarkDecodeScatteredCells(b *testing.B) {
	s := extendBlock(b, newBlock(referenceBlockLength))
	width := s.Geometry().Width()
	var cells []ProvenCell
	for _, index := range newRandom(1).Perm(width * width)[:120_000] {
		cells = append(cells, s.ProveCell(index/width, index%width))
	}
	runDecoderBenchmark(b, s.Commitment(), func(decoder *Decoder) {
		for _, cell := range cells {
			requireSuccess(b, decoder.AddCell(cell))
		}
	})
}

func BenchmarkSamples(b *testing.B) {
	s := extendBlock(b, newBlock(referenceBlockLength))
	g, random, sample := s.Geometry(), newRandom(1), make([]byte, 0, MaxSampleSize)
	var checks []SampleCheck
	for shardIndex, root := range s.RootList().ShardRoots() {
		cellIndex := random.IntN(g.CellsPerShard())
		checks = append(checks, SampleCheck{ShardRoot: root, CellIndex: cellIndex, Sample: s.AppendSample(nil, shardIndex, cellIndex)})
	}
	b.Run("append", func(b *testing.B) {
		for b.Loop() {
			s.AppendSample(sample, random.IntN(ShardCount), random.IntN(g.CellsPerShard()))
		}
	})
	b.Run("load-row", func(b *testing.B) {
		sampler := NewRowSampler(g)
		defer sampler.Release()
		for b.Loop() {
			requireSuccess(b, sampler.LoadRow(s.RootList(), 0, s.HalfRow(0).Data))
		}
	})
	b.Run("verify-1", func(b *testing.B) {
		for b.Loop() {
			requireSuccess(b, verifySample(g, checks[0].ShardRoot, checks[0].CellIndex, checks[0].Sample))
		}
	})
	b.Run("verify-32", func(b *testing.B) {
		for b.Loop() {
			VerifySamples(g, checks)
		}
	})
}

// BenchmarkFraudProof measures a server's work from the first row to the proof, and a light node's verification.
func BenchmarkFraudProof(b *testing.B) {
	encodings := listBadEncodings(newBlock(referenceBlockLength), 256)
	for _, name := range []string{"cell 1 255", "cell 1 256", "cell 511 256", "row 1", "row root 1", "column root 1"} {
		s := encodings[name](b)
		findProof := func(b *testing.B) []byte {
			decoder := openDecoder(b, s.Commitment())
			defer decoder.Release()
			for rowIndex := range s.Geometry().K + 1 {
				_ = decoder.AddHalfRow(s.HalfRow(rowIndex)) // A row that is not a codeword is refused.
			}
			requireSuccess(b, decoder.SetRootList(s.RootList()))
			return requireFraudProof(b, decoder)
		}
		b.Run("find/"+name, func(b *testing.B) {
			for b.Loop() {
				findProof(b)
			}
		})
		b.Run("verify/"+name, func(b *testing.B) {
			proof := findProof(b)
			for b.Loop() {
				requireSuccess(b, VerifyFraudProof(s.Commitment(), proof))
			}
			b.ReportMetric(float64(len(proof)), "B/proof")
		})
	}
}
