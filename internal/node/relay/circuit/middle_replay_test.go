package circuit

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/onion"
)

func TestReplayIsRefusedAtEveryLaterHeadWithBoundedMemory(t *testing.T) {
	const lastHead = 5 * maxHeadDistance
	filter := replayFilter{capacity: 3 * maxHeadDistance}
	admitRequest := func(sentAt, head uint64) bool {
		return filter.admit(onion.ReplayTag{byte(sentAt), byte(sentAt >> 8)}, sentAt+maxHeadDistance, head)
	}
	for head := range uint64(lastHead) {
		if !admitRequest(head, head) {
			t.Fatalf("a new request is refused at head %d, with %d stored tags", head, len(filter.issueHeights))
		}
		for sentAt := range head + 1 {
			if admitRequest(sentAt, head) {
				t.Fatalf("the request from head %d is admitted again at head %d", sentAt, head)
			}
		}
	}
}
