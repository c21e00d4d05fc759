//go:build unix

package e2e

import (
	"path/filepath"
	"testing"
)

// In these scenarios lateness could cause work that causes more lateness. Each requires the
// check no-block-missed, and the limits below bound the work however slow the machine is.
func TestLatenessMissesNoBlockAndCausesBoundedWork(t *testing.T) {
	t.Parallel()
	const (
		relayCount = 12
		// A light node's fault-free targets per block are 20 KiB and 1 KiB.
		maxDownloadBytes = 30 << 10
		maxUploadBytes   = 2 << 10
	)
	for name, test := range map[string]struct{ blockCount, maxDialsPerNode int }{
		"burst":               {10, 1},
		"relay-third-killed":  {8, relayCount},
		"relays-stalled":      {7, relayCount},
		"catch-up-with-delay": {103, relayCount},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runScenario(t, filepath.Join("testdata", name+"-small.toml"))
			requireAllAvailable(t, result, test.blockCount)
			if limit := int64(test.maxDialsPerNode * result.Run.LightCount); result.LightDialCount > limit {
				t.Errorf("light nodes dialed %d times, expected at most %d", result.LightDialCount, limit)
			}
			cost := result.LightNodePerBlock
			if cost.DownloadBytes > maxDownloadBytes || cost.UploadBytes > maxUploadBytes {
				t.Errorf("a light node's cost per block is %+v, expected at most %d B down and %d B up",
					cost, maxDownloadBytes, maxUploadBytes)
			}
		})
	}
}
