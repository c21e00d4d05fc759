package main

import (
	"io"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

func TestEveryDesignDeliversSamplesAndIsTracedByAllRelays(t *testing.T) {
	for _, design := range []struct{ spanLength, pathLength, expectedRequestBytes int }{
		{32, 3, onion.ClassCount * onion.MiddleLayerSize / 32}, {32, 2, onion.ClassCount * onion.ExitLayerSize / 32},
		{1, 3, onion.ClassCount * onion.MiddleLayerSize}, {1, 2, onion.ClassCount * onion.ExitLayerSize},
	} {
		c := config{spanLength: design.spanLength, pathLength: design.pathLength, relayCount: 6, lightCount: 10, blockCount: 4}
		simulated, err := simulateNetwork(c)
		if err != nil {
			t.Fatalf("%+v: %v", design, err)
		}
		if size := int(simulated.requestBytes.Load()) / (c.lightCount * c.blockCount); size != design.expectedRequestBytes {
			t.Errorf("%+v: %d request bytes per node and block", design, size)
		}
		results, err := simulated.measureLinkability()
		if err != nil {
			t.Fatalf("%+v: %v", design, err)
		}
		if control := results[len(results)-1]; control.Claim != history.ClaimControl || control.Successes != control.Trials {
			t.Errorf("%+v: control is %+v, expected every guess to succeed", design, control)
		}
	}
}

func TestUnsupportedPathLengthIsRefused(t *testing.T) {
	if runExperiment(config{spanLength: 32, pathLength: 4, relayCount: 6, lightCount: 10, blockCount: 1}, io.Discard) == nil {
		t.Fatal("a path of 4 relays was accepted")
	}
}
