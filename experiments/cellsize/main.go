// Command cellsize compares cells of 128 and 512 bytes for an 8 MiB block:
// server and light node CPU, light node bytes, and the number of light nodes
// whose retained cells rebuild the block. See journal/cell-size.md. With -large it
// compares the geometries of header versions 1 and 2. See journal/header-version-2.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

const (
	blockLength = 8 << 20
	// A light node retains 4 KiB: the header, 3 hashes, and samples from one
	// aligned group of shards.
	retainedSampleBytes = 4096 - header.MinSize - 3*32
	groupShardCount     = 8
	// nodeBatchSize is the resolution of the light node count.
	nodeBatchSize = 100
)

func main() {
	comparesVersions := flag.Bool("large", false, "compare the geometries of header versions 1 and 2")
	flag.Parse()
	runtime.GOMAXPROCS(1)
	block := make([]byte, square.MaxBlockLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block)
	if *comparesVersions {
		for _, length := range []int{blockLength, 16<<20 + 1, square.MaxBlockLength} {
			for _, isVersion1 := range []bool{true, false} {
				g, retainedCount := square.Commitment{BlockLength: length, IsVersion1: isVersion1}.Geometry(), retained.MaxCellCount
				if isVersion1 {
					retainedCount = min(retainedCount, retainedSampleBytes/g.SampleSize())
				}
				measureGeometry(g, block[:length], retainedCount)
			}
		}
		return
	}
	for _, k := range []int{256, 128} {
		g := square.Geometry{BlockLength: blockLength, K: k, CellSize: blockLength / k / k}
		measureGeometry(g, block[:blockLength], retainedSampleBytes/g.SampleSize())
	}
}

// measureLineProof returns the size of the proof of a wrong column root, from rows that are rowStep apart.
func measureLineProof(s *square.Square, rowStep int) int {
	roots := &square.RootList{Rows: s.RootList().Rows, Columns: slices.Clone(s.RootList().Columns)}
	roots.Columns[1][0]++
	decoder, err := square.NewDecoderWithGeometry(s.Geometry(), roots.ComputeCommitment(s.Geometry()))
	exitOnError(err)
	defer decoder.Release()
	for index := range s.Geometry().K {
		exitOnError(decoder.AddHalfRow(s.HalfRow(index * rowStep)))
	}
	exitOnError(decoder.SetRootList(roots))
	_, err = decoder.Decode()
	fraud, isFraud := errors.AsType[*square.FraudError](err)
	if !isFraud {
		log.Fatalf("Decode returned %v, expected a fraud proof", err)
	}
	return len(fraud.Proof)
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func extendBlock(g square.Geometry, block []byte) *square.Square {
	s, err := square.ExtendWithGeometry(g, block)
	exitOnError(err)
	return s
}

func openDecoder(s *square.Square) *square.Decoder {
	decoder, err := square.NewDecoderWithGeometry(s.Geometry(), s.Commitment())
	exitOnError(err)
	return decoder
}

func measureFastest(operation func()) time.Duration {
	durations := make([]time.Duration, 21)
	for index := range durations {
		start := time.Now()
		operation()
		durations[index] = time.Since(start)
	}
	return slices.Min(durations)
}

func measureGeometry(g square.Geometry, block []byte, retainedCount int) {
	s := extendBlock(g, block)
	defer s.Release()
	var checks []square.SampleCheck
	for shardIndex, root := range s.RootList().ShardRoots() {
		checks = append(checks, square.SampleCheck{ShardRoot: root, Sample: s.AppendSample(nil, shardIndex, 0)})
	}
	fmt.Printf("block of %d B in %d x %d cells of %d B\n", len(block), g.Width(), g.Width(), g.CellSize)
	fmt.Println("  extend and commit:", measureFastest(func() { extendBlock(g, block).Release() }))
	fmt.Println("  decode and verify:", measureFastest(func() { decodeRandomRows(s) }))
	fmt.Println("  verify 32 samples:", measureFastest(func() { square.VerifySamples(g, checks) }))
	fmt.Println("  bytes in 32 samples:", len(checks)*g.SampleSize())
	fmt.Println("  bytes in a line proof, from adjacent and from alternate rows:", measureLineProof(s, 1), measureLineProof(s, 2))
	fmt.Println("  retained cells:", retainedCount)
	for seed := range uint64(3) {
		fmt.Printf("  light nodes to rebuild, seed %d: %d\n", seed, countNodesToRebuild(s, retainedCount, seed))
	}
}

func decodeRandomRows(s *square.Square) {
	decoder := openDecoder(s)
	defer decoder.Release()
	for _, rowIndex := range rand.Perm(s.Geometry().Width())[:s.Geometry().K] {
		exitOnError(decoder.AddHalfRow(s.HalfRow(rowIndex)))
	}
	decoded, err := decoder.Decode()
	exitOnError(err)
	decoded.Release()
}

// countNodesToRebuild adds light nodes' retained cells to a decoder until it succeeds.
func countNodesToRebuild(s *square.Square, retainedCount int, seed uint64) int {
	g, decoder, random := s.Geometry(), openDecoder(s), rand.New(rand.NewPCG(seed, 0))
	defer decoder.Release()
	for nodeCount := nodeBatchSize; ; nodeCount += nodeBatchSize {
		for range nodeBatchSize {
			firstShard := random.IntN(square.ShardCount/groupShardCount) * groupShardCount
			for _, offset := range random.Perm(groupShardCount)[:retainedCount] {
				exitOnError(decoder.AddCell(s.ProveCell(g.LocateCell(firstShard+offset, random.IntN(g.CellsPerShard())))))
			}
		}
		if _, err := decoder.Decode(); !errors.Is(err, square.ErrNotEnoughCells) {
			exitOnError(err)
			return nodeCount
		}
	}
}
