//go:build linux

package main

import (
	"maps"
	"os"
	"strings"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	if os.Getenv(relayVariable) != "" {
		main()
		return
	}
	m.Run()
}

func TestRelayPerformsItsShareOfEveryPhase(t *testing.T) {
	type workload struct{ linkCount, handshakeCount, sentCount int }
	standing := map[string]workload{
		"start": {144, 144, 144}, "steady": {144, 0, 2}, "garbage-collection": {144, 0, 0},
		"notice": {144, 0, 144}, "sleep": {96, 0, 0}, "wake-up": {144, 48, 48},
		"failover": {144, 0, 6}, "replacement": {216, 72, 72}, "refusal": {216, 0, 0},
	}
	beacon := map[string]workload{
		"start": {12, 12, 12}, "steady": {12, 0, 12}, "garbage-collection": {12, 0, 0},
		"burst": {12, 0, 144}, "notice": {12, 0, 12}, "concealed-notice": {12, 0, 60},
		"sleep": {8, 0, 0}, "wake-up": {12, 4, 4}, "failover": {18, 6, 6},
	}
	for name, design := range designs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			small := config{designName: name, linkCount: 144, duration: 400 * time.Millisecond}
			results, err := runExperiment(t.Context(), small)
			if err != nil {
				t.Fatal(err)
			}
			actual := make(map[string]workload)
			for _, result := range results {
				actual[result.name] = workload{result.LinkCount, result.HandshakeCount, result.SentCount}
				if result.PacketCount < uint64(result.SentCount) || result.CPUTime <= 0 || result.ResidentSize <= 0 {
					t.Errorf("phase %s has implausible counters %+v", result.name, result.counters)
				}
			}
			expected := beacon
			if design.probe == probeNone {
				expected = standing
			}
			if !maps.Equal(actual, expected) {
				t.Errorf("workloads are %v, expected %v", actual, expected)
			}
		})
	}
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, invalid := range map[string]config{
		`design "other"`: {designName: "other", linkCount: 144},
		"link count -1":  {designName: "standing", linkCount: -1},
	} {
		if _, err := runExperiment(t.Context(), invalid); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}
