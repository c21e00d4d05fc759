package collector

import "testing"

func TestGCHeadroomFollowsScannedMemory(t *testing.T) {
	for _, test := range []struct {
		liveMiB, scannedMiB uint64
		expectedPercent     int
	}{{0, 0, 600}, {150, 1, 16}, {200, 20, 30}, {4096, 1, 1}} {
		if percent := computeGCPercent(test.liveMiB<<20, test.scannedMiB<<20); percent != test.expectedPercent {
			t.Errorf("%+v: percent is %d", test, percent)
		}
	}
}
