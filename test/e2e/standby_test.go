//go:build unix

package e2e

import (
	"strings"
	"syscall"
	"testing"
)

func TestSubmitCommandFollowsAPauseAndAKillOfTheActiveProducer(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "0", "--standbys", "1")...)
	producers := network.listNodes("producer")
	receipts := map[string]string{}
	submitKeys := func(keys ...string) {
		for _, key := range keys {
			var receipt string
			waitUntil(t, "the key "+key+" has a receipt", func() bool { // A loaded machine may exceed the client's timeout.
				command := startDasnet(t, "submit", "--producer", producers[0].HTTP, "--producer", producers[1].HTTP, "--idempotency-key", key, writeTestFile(t, key, key))
				command.waitForExit(commandTimeout)
				receipt = command.readOutput()
				return strings.HasPrefix(receipt, `{"height":`)
			})
			if first, found := receipts[key]; found && first != receipt {
				t.Errorf("key %s has the receipts %s and %s", key, first, receipt)
			}
			receipts[key] = receipt
		}
	}
	submitKeys("first")
	requireNoError(t, syscall.Kill(producers[0].PID, syscall.SIGSTOP))
	submitKeys("second", "first")
	requireNoError(t, syscall.Kill(producers[0].PID, syscall.SIGCONT))
	network.killNodes(producers[1])
	submitKeys("third", "second", "first")
}
