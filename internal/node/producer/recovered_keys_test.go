package producer

import (
	"net/http"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
)

func TestRecoveredBlockKeepsItsHeightWhileItsVotesCanStillCombine(t *testing.T) {
	for name, test := range map[string]struct{ head, expectedHeight uint64 }{
		"BeyondTheWindow":        {2 * header.HeightWindow, 1},
		"BeyondTheSigningRecord": {5000, 5001},
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				f.contestedHeight.Store(1)
				f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
				f.requireNoError(f.stopProducer())
				f.AddUncertifiedSquare(1, f.ExtendData([]byte("block")))
				f.certifiedHeight = f.AddBlock(test.head, []byte("head")).Height
				f.restartProducer(t.TempDir())
				if test.expectedHeight == 1 {
					f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
					f.contestedHeight.Store(0)
				}
				f.submitWithKey("block", "key", http.StatusOK, test.expectedHeight)
			})
		})
	}
}
