package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/square"
)

func TestHeaderFloodDoesNotStarveCertifiedBlocks(t *testing.T) {
	jobs := make(map[header.Hash]*job)
	for height := uint64(1); height <= 500; height++ {
		entry := &job{header: header.Header{Height: height, Commitment: square.Commitment{BlockLength: 8 << 20}}, slotCount: 8}
		if height > 10 {
			entry.class = classOffered
		} else if height > 8 {
			entry.failureCount = 1
		}
		jobs[entry.header.Hash()] = entry
	}
	selected, _ := selectJobs(jobs, time.Now())
	var heights []uint64
	for _, entry := range selected {
		heights = append(heights, entry.header.Height)
	}
	if expected := []uint64{8, 7, 6, 5, 4, 3, 2, 1, 500, 499, 498, 497, 496, 495, 494, 493}; !slices.Equal(heights, expected) {
		t.Errorf("selected heights %v, expected %v", heights, expected)
	}
}

func TestWaveExceedsItsSlotsOnlyForAllJobsOfSmallBlocks(t *testing.T) {
	for _, test := range []struct{ jobCount, blockLength, slotCount, expectedCount int }{
		{80, 256 << 10, 1, 80},
		{81, 256 << 10, 1, 64},
		{65, 1 << 20, 1, 64},
		{17, 32 << 20, 4, 16},
	} {
		jobs := make(map[header.Hash]*job)
		for index := range test.jobCount {
			entry := &job{header: header.Header{Height: uint64(1 + index), Commitment: square.Commitment{BlockLength: test.blockLength}}, slotCount: test.slotCount}
			jobs[entry.header.Hash()] = entry
		}
		if selected, _ := selectJobs(jobs, time.Now()); len(selected) != test.expectedCount {
			t.Errorf("%+v: %d jobs selected", test, len(selected))
		}
	}
}

func TestOnlyDistinctCollectorsOfTheRoundCanEndIt(t *testing.T) {
	now, nodes := time.Now(), ranking.RankStorageNodes(12, header.Hash{}, 0)
	entry := &job{state: StateStandby, roundStartTime: now, rankedNodes: nodes}
	for _, rank := range []int{2, 3, 11, 0, 0, 1} {
		if isEnded := entry.addFailureReport(nodes[rank], 0, now); isEnded != (rank == 1) {
			t.Errorf("report of rank %d ended the round: %t", rank, isEnded)
		}
	}
}

func TestQueuedJobsStartTogetherOnceHalfOfTheSlotsAreFree(t *testing.T) {
	now := time.Now()
	for runningCount, expectedCount := range map[int]int{63: 63, 33: 33, 32: 64, 0: 64} {
		jobs := make(map[header.Hash]*job)
		for index := range 200 {
			entry := &job{header: header.Header{Height: uint64(1000 - index), Commitment: square.Commitment{BlockLength: 1}}, slotCount: 1}
			if index < runningCount {
				entry.state, entry.roundStartTime = StateStandby, now.Add(-5*time.Second)
			}
			jobs[entry.header.Hash()] = entry
		}
		if selected, _ := selectJobs(jobs, now); len(selected) != expectedCount {
			t.Errorf("%d jobs selected while %d are running, expected %d", len(selected), runningCount, expectedCount)
		}
	}
}
