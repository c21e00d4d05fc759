package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestRepairQueueOrdersByRankAndThenNewestFirstAndRescansOverflow(t *testing.T) {
	queue := newRepairQueue()
	queue.capacity = 4
	for index, rank := range []int{2, 1, 2, 1, 1, 2} {
		queue.addTask(uint64(index)+1, rank)
	}
	if !queue.addTask(7, urgentRank) {
		t.Fatal("old heights left no room for a new block")
	}
	if _, needsScan := queue.takeOverflow(); needsScan || queue.countBacklog() != 7 || len(queue.heights) != 5 {
		t.Fatalf("needsScan %t and backlog %d with %d tasks, expected false and 7 with 5", needsScan, queue.countBacklog(), len(queue.heights))
	}
	var heights []uint64
	for len(queue.heights) > 0 {
		task, _ := queue.startTask(time.Now().Add(repairDelay))
		heights = append(heights, task.height)
		queue.finishTask(task, true)
	}
	if expected := []uint64{7, 4, 2, 3, 1}; !slices.Equal(heights, expected) {
		t.Errorf("started heights %v, expected %v", heights, expected)
	}
	if _, needsScan := queue.takeOverflow(); !needsScan {
		t.Error("the refused heights are not scanned again")
	}
}

func TestRepairQueueDropsFailingTaskOnlyDuringOverflow(t *testing.T) {
	for overflowCount, expectedTaskCount := range []int{1, 0} {
		queue := newRepairQueue()
		queue.addTask(1, 1)
		queue.overflowCount = overflowCount
		for range maxOverflowFailureCount {
			task, _ := queue.startTask(time.Now().Add(time.Hour))
			queue.finishTask(task, false)
		}
		if len(queue.heights) != expectedTaskCount {
			t.Errorf("overflowCount %d: %d tasks, expected %d", overflowCount, len(queue.heights), expectedTaskCount)
		}
	}
}

func TestRecentBlocksRankFirstAndThenThoseWithTheFewestConnectedSigners(t *testing.T) {
	const head = 2 * urgentHeightCount
	// This node has index 0, and node 1 is not connected.
	peers := []roster.NodeID{{Index: 2}, {Index: 3}, {Index: 4}, {Index: 5}}
	previousRank := -1
	for _, block := range []struct {
		height  uint64
		signers byte
	}{{head - urgentHeightCount + 1, 0b111100}, {1, 0b001111}, {2, 0b011101}, {head - urgentHeightCount, 0b111100}} {
		certificate := append(make(header.Certificate, 1+header.VoteSize), block.signers)
		rank := rankBlock(ledger.Record{Header: header.Header{Height: block.height}, Certificate: certificate}, head, peers)
		if rank <= previousRank {
			t.Errorf("height %d with signers %06b has rank %d, expected more than %d", block.height, block.signers, rank, previousRank)
		}
		previousRank = rank
	}
}
