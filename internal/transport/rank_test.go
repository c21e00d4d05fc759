package transport

import (
	"slices"
	"testing"
)

func TestRankedFramesOvertakeOnlyHigherRanksThatHaveNotBegun(t *testing.T) {
	var queue frameQueue
	for index, rank := range []uint64{9, 7, 0, 8, 5, 7, 0, 5} {
		queue.insertFrame(&queuedFrame{header: frameHeader{rank: rank, requestID: uint32(index)}})
		if index == 3 {
			queue.dueCount = len(queue.frames)
		}
	}
	var order []uint32
	for _, frame := range queue.frames {
		order = append(order, frame.header.requestID)
	}
	if expected := []uint32{0, 4, 7, 1, 2, 5, 3, 6}; !slices.Equal(order, expected) || queue.dueCount != 7 {
		t.Errorf("the order is %v with %d due frames, expected %v with 7", order, queue.dueCount, expected)
	}
}
