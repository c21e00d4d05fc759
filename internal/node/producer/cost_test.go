package producer_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestReceiptTakesThreeRoundTripsEvenWithAThirdOfEachRoleDown(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.Hub.SetConditions(transporttest.Conditions{Delay: roundTrip / 2})
		defer f.Hub.SetConditions(transporttest.Conditions{})
		f.mesh.SetDelay(roundTrip / 2)
		height := uint64(0)
		for range 2 {
			for range 4 {
				start := time.Now()
				height++
				f.submitWithKey(fmt.Sprint("block ", height), fmt.Sprint(height), http.StatusOK, height)
				if elapsed := time.Since(start); elapsed > 3*roundTrip+roundTrip/4 && height != 5 || elapsed > 4*roundTrip+roundTrip/4 {
					t.Errorf("the receipt of height %d took %s, expected 3 round trips of %s, or 4 for the first mixed quorum", height, elapsed, roundTrip)
				}
				time.Sleep(time.Second)
			}
			f.StopNodes(f.listServers(4, 6)...)
			time.Sleep(time.Second)
		}
	})
}

func TestWitnessesAreAskedBesideTheDispersalDuringWhichAThirdFails(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.Hub.SetConditions(transporttest.Conditions{Delay: roundTrip / 2})
		defer f.Hub.SetConditions(transporttest.Conditions{})
		f.mesh.SetDelay(roundTrip / 2)
		f.StopNodes(f.Storage[5])
		f.submitWithKey("block 1", "1", http.StatusOK, 1)
		time.Sleep(time.Second)

		var failure sync.WaitGroup
		defer failure.Wait()
		failure.Go(func() {
			time.Sleep(roundTrip / 10)
			f.StopNodes(f.Storage[4])
		})
		start := time.Now()
		f.submitWithKey("block 2", "2", http.StatusOK, 2)
		if elapsed := time.Since(start); elapsed > 5*roundTrip {
			t.Errorf("the receipt took %s, expected at most 5 round trips of %s", elapsed, roundTrip)
		}
	})
}
