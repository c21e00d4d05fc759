package producer_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestReceiptTakesThreeRoundTripsOrFourWithAThirdOfEachRoleDown(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.Hub.SetConditions(transporttest.Conditions{Delay: roundTrip / 2})
		defer f.Hub.SetConditions(transporttest.Conditions{})
		f.mesh.SetDelay(roundTrip / 2)
		height := uint64(0)
		for _, roundTripCount := range []time.Duration{3, 4} {
			for range 4 {
				start := time.Now()
				height++
				f.submitWithKey(fmt.Sprint("block ", height), fmt.Sprint(height), http.StatusOK, height)
				if elapsed := time.Since(start); elapsed > roundTripCount*roundTrip+roundTrip/4 {
					t.Errorf("the receipt of height %d took %s, expected %d round trips of %s", height, elapsed, roundTripCount, roundTrip)
				}
				time.Sleep(time.Second)
			}
			f.StopNodes(f.listServers(4, 6)...)
			time.Sleep(time.Second)
		}
	})
}
