package producer

import (
	"net/http"
	"testing"
	"time"
)

func TestErasedProducerWaitsForOfferedHeadersBeforeHeightOne(t *testing.T) {
	for name, offeredHeight := range map[string]uint64{"NewNetwork": 0, "ErasedNetwork": 8} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{offerTimeout: defaultOfferTimeout}, func(_ *testing.T, f *fixture) {
				if offeredHeight > 0 {
					time.AfterFunc(4*time.Second, func() { f.AddUncertifiedSquare(offeredHeight, f.ExtendData([]byte("lost"))) })
				}
				f.submitData("new", http.StatusOK, offeredHeight+1)
			})
		})
	}
}
