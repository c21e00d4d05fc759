package api

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
)

func TestArrivalLogKeepsTheEarliestSubmissionOfRecentBlocks(t *testing.T) {
	var log arrivalLog
	id := blocklog.ID{Height: 1}
	for _, seconds := range []int64{20, 10, 30} {
		log.recordArrival(id, time.Unix(seconds, 0))
	}
	if seconds := log.findArrival(id).Unix(); seconds != 10 {
		t.Errorf("arrival at %d s, expected 10 s", seconds)
	}
	log.recordArrival(blocklog.ID{Height: 1 + arrivalCount}, time.Unix(40, 0))
	if arrivedAt := log.findArrival(id); !arrivedAt.IsZero() {
		t.Errorf("a displaced block has arrival time %v, expected none", arrivedAt)
	}
}
