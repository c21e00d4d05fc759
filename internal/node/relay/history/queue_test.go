package history

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

func addTestJob(queue *jobQueue, middleIndex int, height uint64) bool {
	job := Job{MiddleIndex: middleIndex, Subscriptions: []*onion.Subscription{{}}}
	return queue.addJob(header.Header{Height: height}, job)
}

// takeHeights takes all waiting blocks, and returns the height of each of their jobs.
func takeHeights(queue *jobQueue) (heights []uint64) {
	for block := queue.takeBlock(); block != nil; block = queue.takeBlock() {
		queue.removeBlock(block)
		for range block.jobs {
			heights = append(heights, block.header.Height)
		}
	}
	return heights
}

func TestJobQueueServesTheNewestBlockFirst(t *testing.T) {
	queue := newJobQueue(1, 100)
	for _, height := range []uint64{3, 9, 1, 7, 3, 8} {
		addTestJob(queue, 0, height)
	}
	if actual, expected := takeHeights(queue), []uint64{9, 8, 7, 3, 3, 1}; !slices.Equal(actual, expected) {
		t.Errorf("served heights %v, expected %v", actual, expected)
	}
}

func TestFairJobQueueServesTheLongestWaitingBlockFirst(t *testing.T) {
	queue := newJobQueue(1, 100)
	queue.isFair = true
	for _, height := range []uint64{3, 9, 1, 3} {
		addTestJob(queue, 0, height)
	}
	if actual, expected := takeHeights(queue), []uint64{3, 3, 9, 1}; !slices.Equal(actual, expected) {
		t.Errorf("served heights %v, expected %v", actual, expected)
	}
}

func TestJobQueueHasAQuotaPerMiddle(t *testing.T) {
	queue := newJobQueue(2, 4)
	var admissions []bool
	for _, middleIndex := range []int{0, 0, 0, 1} {
		admissions = append(admissions, addTestJob(queue, middleIndex, 1))
	}
	takeHeights(queue)
	admissions = append(admissions, addTestJob(queue, 0, 1))
	if expected := []bool{true, true, false, true, true}; !slices.Equal(admissions, expected) {
		t.Errorf("admissions %v, expected %v", admissions, expected)
	}
}

func TestJobQueueDropsBlocksThatNoCircuitAwaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newJobQueue(1, 3)
		addTestJob(queue, 0, 1)
		addTestJob(queue, 0, 2)
		time.Sleep(lightproto.CircuitLinger)
		addTestJob(queue, 0, 2)
		time.Sleep(time.Second)
		dropCount := 0
		if queue.expireJobs(func(string) { dropCount++ }); dropCount != 1 {
			t.Errorf("counted %d drops, expected 1", dropCount)
		}
		addTestJob(queue, 0, 3) // It needs the quota of the expired job.
		if actual, expected := takeHeights(queue), []uint64{3, 2, 2}; !slices.Equal(actual, expected) {
			t.Errorf("served heights %v, expected %v", actual, expected)
		}
	})
}

func TestSaturatedLinksAdmitOnlyTheLowestHeights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, served := newJobQueue(1, 100), make(chan uint64, 3)
		var maxHeight atomic.Uint64
		q.isFair, q.hasCapacity = true, func(height uint64) bool { return height <= maxHeight.Load() }
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go q.runWorker(ctx, func(_ context.Context, queue *jobQueue, block *blockJobs) {
			queue.removeBlock(block)
			served <- block.header.Height
		})
		for _, height := range []uint64{3, 1, 2} {
			q.addJob(header.Header{Height: height}, Job{})
		}
		for height := range uint64(3) {
			maxHeight.Store(height + 1)
			if time.Sleep(2 * capacityInterval); len(served) != 1 || <-served != height+1 {
				t.Fatalf("expected only height %d to be served", height+1)
			}
		}
	})
}
