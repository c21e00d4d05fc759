package square

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
)

func TestDecoderRebuildsFromAnyKRows(t *testing.T) {
	for _, length := range []int{1, 70_001, 300_000, 1<<20 + 1, 3<<20 + 1} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			block := newBlock(length)
			s := extendBlock(t, block)
			g := s.Geometry()
			for _, rows := range [][]int{listRange(0, g.K), listRange(g.K, g.Width()), newRandom(length).Perm(g.Width())[:g.K]} {
				decoder := openDecoder(t, s.Commitment())
				addRows(t, decoder, s, rows[1:])
				requireDecodeError(t, decoder, ErrNotEnoughCells)
				addRows(t, decoder, s, rows[:2])
				if decoder.HalfRowCount() != g.K {
					t.Fatalf("HalfRowCount is %d, expected %d", decoder.HalfRowCount(), g.K)
				}
				decoded := requireBlock(t, decoder, block)
				for shardIndex, cellIndex := range newRandom(1).Perm(g.CellsPerShard())[:ShardCount] {
					if !bytes.Equal(decoded.AppendSample(nil, shardIndex, cellIndex), s.AppendSample(nil, shardIndex, cellIndex)) {
						t.Fatalf("sample %d of shard %d differs after decoding", cellIndex, shardIndex)
					}
				}
				decoded.Release()
				decoder.Release()
			}
		})
	}
}

func TestKeptRowsYieldEverySampleAfterRefusedRows(t *testing.T) {
	block := newBlock(70_001)
	s := extendBlock(t, block)
	g, decoder := s.Geometry(), openDecoder(t, s.Commitment())
	decoder.KeepFullRows()
	for _, rows := range [][]int{newRandom(1).Perm(g.Width())[:g.K], nil} {
		for rowIndex := range g.Width() {
			invalid := s.HalfRow(rowIndex)
			if invalid.Data = bytes.Repeat([]byte{1}, g.HalfRowSize()); decoder.AddHalfRow(invalid) == nil {
				t.Fatalf("invalid row %d was accepted", rowIndex)
			}
		}
		addRows(t, decoder, s, rows)
	}
	decoded := requireBlock(t, decoder, block)
	for shardIndex := range ShardCount {
		for cellIndex := range g.CellsPerShard() {
			if !bytes.Equal(decoded.AppendSample(nil, shardIndex, cellIndex), s.AppendSample(nil, shardIndex, cellIndex)) {
				t.Fatalf("sample %d of shard %d differs after decoding", cellIndex, shardIndex)
			}
		}
	}
}

func TestDecoderRebuildsFromAnySixteenShards(t *testing.T) {
	for _, length := range []int{5000, 400_000, MaxBlockLength} {
		block := newBlock(length)
		s := extendBlock(t, block)
		decoder := openDecoder(t, s.Commitment())
		for _, shardIndex := range newRandom(length).Perm(ShardCount)[:RequiredShardCount] {
			requireDecodeError(t, decoder, ErrNotEnoughCells)
			requireSuccess(t, decoder.AddShard(s.RootList(), shardIndex, s.AppendShard(nil, shardIndex)))
		}
		requireBlock(t, decoder, block)
	}
}

// isRecoverable is a model of iterative decoding on cell indices alone.
func isRecoverable(k int, indices []int) bool {
	width := 2 * k
	known := make([]bool, width*width)
	for _, index := range indices {
		known[index] = true
	}
	for previousCount := -1; countTrue(known) > previousCount; {
		previousCount = countTrue(known)
		for line := range 2 * width {
			start, step, count := line*width, 1, 0
			if line >= width {
				start, step = line-width, width
			}
			for position := range width {
				count += countTrue(known[start+position*step:][:1])
			}
			for position := 0; count >= k && position < width; position++ {
				known[start+position*step] = true
			}
		}
	}
	return !slices.Contains(known, false)
}

func TestDecoderSucceedsExactlyWhenScatteredCellsAreRecoverable(t *testing.T) {
	block := newBlock(10_000)
	s := extendBlock(t, block)
	g := s.Geometry()
	for seed := range 12 {
		decoder := openDecoder(t, s.Commitment())
		addRows(t, decoder, s, listRange(0, seed))
		added := listRange(0, seed*g.Width())
		for batch := range slices.Chunk(newRandom(seed).Perm(g.Width()*g.Width()), 7) {
			addCells(t, decoder, s, batch)
			if added = append(added, batch...); isRecoverable(g.K, added) {
				break
			}
			requireDecodeError(t, decoder, ErrNotEnoughCells)
		}
		requireBlock(t, decoder, block)
	}
}

func TestDecoderRebuildsFromEachQuadrant(t *testing.T) {
	block := newBlock(10_000)
	s := extendBlock(t, block)
	k := s.Geometry().K
	for quadrant := range 4 {
		decoder := openDecoder(t, s.Commitment())
		for offset := range k {
			start := (quadrant/2*k+offset)*2*k + quadrant%2*k
			addCells(t, decoder, s, listRange(start, start+k))
		}
		requireBlock(t, decoder, block)
	}
}

func TestMinimalWithholdingBlocksDecodingUntilOneMoreCell(t *testing.T) {
	block := newBlock(100_000)
	s := extendBlock(t, block)
	width, k := s.Geometry().Width(), s.Geometry().K
	rows, columns := newRandom(1).Perm(width)[:k+1], newRandom(2).Perm(width)[:k+1]
	decoder := openDecoder(t, s.Commitment())
	addCells(t, decoder, s, slices.DeleteFunc(listRange(0, width*width), func(index int) bool {
		return slices.Contains(rows, index/width) && slices.Contains(columns, index%width)
	}))
	requireDecodeError(t, decoder, ErrNotEnoughCells)
	requireSuccess(t, decoder.AddCell(s.ProveCell(rows[0], columns[0])))
	requireBlock(t, decoder, block)
}

func TestDecoderRefusesInvalidInputWithoutLosingState(t *testing.T) {
	block := newBlock(100_000)
	s, other := extendBlock(t, block), extendBlock(t, make([]byte, len(block)))
	decoder := openDecoder(t, s.Commitment())
	wrongProof := s.HalfRow(3)
	wrongProof.Proof[2][0] ^= 1
	for range 2 { // Before the rows are known, and after.
		for name, err := range map[string]error{
			"foreign row":   decoder.AddHalfRow(other.HalfRow(3)),
			"foreign data":  decoder.AddHalfRow(HalfRow{Row: 3, Data: other.HalfRow(3).Data, Proof: s.HalfRow(3).Proof}),
			"wrong proof":   decoder.AddHalfRow(wrongProof),
			"empty row":     decoder.AddHalfRow(HalfRow{}),
			"foreign cell":  decoder.AddCell(other.ProveCell(3, 3)),
			"foreign roots": decoder.AddShard(other.RootList(), 1, other.AppendShard(nil, 1)),
			"foreign shard": decoder.AddShard(s.RootList(), 1, other.AppendShard(nil, 1)),
			"shard index":   decoder.AddShard(s.RootList(), ShardCount, s.AppendShard(nil, 0)),
			"nil roots":     decoder.SetRootList(nil),
		} {
			if err == nil {
				t.Errorf("%s was accepted", name)
			}
		}
		addRows(t, decoder, s, listRange(10, 10+s.Geometry().K))
		requireBlock(t, decoder, block)
	}
}

func TestDecoderChecksWholeProofOfCellUnderOpenedNodes(t *testing.T) {
	s := extendBlock(t, newBlock(16<<10))
	decoder := openDecoder(t, s.Commitment())
	receiveCells(decoder, s, 1, 30)
	requireEveryByteChecked(t, "cell", s.ProveCell(3, 7).Append(nil), func(encoded []byte) error {
		cell, err := DecodeProvenCell(s.Geometry(), encoded)
		return errors.Join(err, decoder.AddCell(cell))
	})
}

func TestDecoderAllowsConcurrentUse(t *testing.T) {
	block := newBlock(100_000)
	s := extendBlock(t, block)
	decoder := openDecoder(t, s.Commitment())
	var workers sync.WaitGroup
	for seed := range 4 {
		workers.Go(func() {
			for _, rowIndex := range newRandom(seed).Perm(s.Geometry().Width()) {
				err := errors.Join(decoder.AddCell(s.ProveCell(rowIndex^1, seed)), decoder.AddHalfRow(s.HalfRow(rowIndex)))
				halfRow, _ := decoder.GetHalfRow(rowIndex)
				if _, decodeError := decoder.Decode(); !errors.Is(decodeError, ErrNotEnoughCells) {
					err = errors.Join(err, decodeError, decoder.SetRootList(s.RootList()))
				}
				if err := errors.Join(err, halfRow.Verify(s.Commitment())); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	requireBlock(t, decoder, block)
}

func TestSharedMemoryIsRecycledOnlyAfterLastRelease(t *testing.T) {
	block := newBlock(20_000)
	s := extendBlock(t, block)
	decoder := openDecoder(t, s.Commitment())
	addRows(t, decoder, s, listRange(0, s.Geometry().K))
	first, second := requireBlock(t, decoder, block), requireBlock(t, decoder, block)
	for range 2 {
		first.Release()
		decoder.Release()
	}
	extendBlock(t, make([]byte, len(block))) // Overwrites any recycled buffer.
	if !bytes.Equal(second.AppendBlock(nil), block) {
		t.Error("an unreleased square was overwritten")
	}
	requireDecodeError(t, decoder, ErrReleased)
	if _, found := decoder.GetHalfRow(0); found || !errors.Is(decoder.AddHalfRow(s.HalfRow(0)), ErrReleased) {
		t.Error("a released decoder returned or accepted a row")
	}
}
