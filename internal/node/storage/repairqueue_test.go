package storage

import (
	"testing"
	"time"
)

func TestRepairQueueServesNewestFirstAndRescansOverflow(t *testing.T) {
	const head = maxRepairTaskCount + 1000
	queue := newRepairQueue()
	for height := uint64(head); height > 0; height-- {
		queue.addTask(newKey(height, 0), head)
	}
	if !queue.addTask(newKey(head+1, 0), head+1) {
		t.Fatal("old heights left no room for a new block")
	}
	if backlog := queue.countBacklog(); backlog != head+1 || len(queue.tasks) > maxRepairTaskCount {
		t.Fatalf("backlog %d with %d tasks, expected %d with at most %d", backlog, len(queue.tasks), head+1, maxRepairTaskCount)
	}
	expectedHeight := uint64(head + 1)
	for ; len(queue.tasks) > 0; expectedHeight-- {
		key, _ := queue.startTask(time.Now().Add(repairDelay))
		if key.Height != expectedHeight {
			t.Fatalf("started height %d, expected %d", key.Height, expectedHeight)
		}
		queue.finishTask(key, true)
	}
	if heights, _ := queue.takeUnscanned(); heights != (heightRange{1, expectedHeight}) {
		t.Errorf("unscanned heights %v, expected 1 to %d", heights, expectedHeight)
	}
}

func TestRepairQueueDropsFailingTaskOnlyDuringOverflow(t *testing.T) {
	for overflowCount, expectedTaskCount := range []int{1, 0} {
		queue := newRepairQueue()
		queue.addTask(newKey(1, 0), 1)
		queue.overflowCount = overflowCount
		for range maxOverflowFailureCount {
			queue.finishTask(newKey(1, 0), false)
		}
		if len(queue.tasks) != expectedTaskCount {
			t.Errorf("overflowCount %d: %d tasks, expected %d", overflowCount, len(queue.tasks), expectedTaskCount)
		}
	}
}
