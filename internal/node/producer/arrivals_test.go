package producer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestStatusReportsWhenTheBlockWasSubmitted(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		expected := fmt.Sprintf(`"submitted_at":%q`, time.Now().UTC().Format(time.RFC3339Nano))
		f.submitData("block", http.StatusOK, 1)
		body := f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK).recorder.Body.String()
		if !strings.Contains(body, expected) {
			t.Errorf("status = %s, expected %s", body, expected)
		}
	})
}

func TestArrivalLogKeepsTheEarliestSubmissionOfRecentBlocks(t *testing.T) {
	var log arrivalLog
	id := blockID{Height: 1}
	for _, seconds := range []int64{20, 10, 30} {
		log.recordArrival(id, time.Unix(seconds, 0))
	}
	if seconds := log.findArrival(id).Unix(); seconds != 10 {
		t.Errorf("arrival at %d s, expected 10 s", seconds)
	}
	log.recordArrival(blockID{Height: 1 + arrivalCount}, time.Unix(40, 0))
	if arrivedAt := log.findArrival(id); !arrivedAt.IsZero() {
		t.Errorf("a displaced block has arrival time %v, expected none", arrivedAt)
	}
}
