package sizing

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// rebuildDeadline is that of P1.
	rebuildDeadline = 30 * time.Second
	// usableLinkRate is what a link of 1 Gbit/s sustains when traffic comes in bursts, in bytes per second.
	usableLinkRate = 0.8e9 / 8
	// maxWalletRate is what a phone can be expected to download at all times, in bytes per second.
	maxWalletRate = 64 << 10
	// maxBlockDelay is the longest wait for the tokens of one block that clients bridge with a few retries.
	maxBlockDelay = 2 * time.Minute
)

// ListWarnings describes each limit of network that its nodes cannot sustain, or that defeats a promise.
// The limits are valid all the same, because a producer need not use them up.
func ListWarnings(network *roster.Network) (warnings []string) {
	addWarning := func(isTrue bool, format string, arguments ...any) {
		if isTrue {
			warnings = append(warnings, fmt.Sprintf(format, arguments...))
		}
	}
	load, estimate := budget.GetMaxLoad(network), NewEstimate(network, 0)
	rate := humanize.IBytes(uint64(load.BytesPerSecond))
	addWarning(network.Retention < rebuildDeadline,
		"retention %s is below %s: a block can be pruned before anybody has sampled or read it", tomlfile.Duration(network.Retention), rebuildDeadline)
	addWarning(estimate.Storage.SentRate > usableLinkRate,
		"at %s/s each storage node sends %s, which needs more than a 1 Gbit/s link: lower max_bytes_per_second, or add storage nodes",
		rate, FormatRate(estimate.Storage.SentRate))
	cachedSeconds := float64(budget.Derive(network, roster.RoleStorage)[budget.RecentBlocks]) / (load.BlocksPerSecond * float64(estimate.Block.QuadrantSize()))
	addWarning(cachedSeconds < rebuildDeadline.Seconds(),
		"at %s/s a storage node's memory holds the blocks of %.0f s, so one honest signer does not suffice for a rebuild within %s: lower max_bytes_per_second",
		rate, cachedSeconds, rebuildDeadline)
	addWarning(estimate.Wallet.ReceivedRate > maxWalletRate,
		"with a block every %s each wallet downloads %s, which is too much for phones: raise min_block_interval",
		tomlfile.Duration(network.MinBlockInterval), FormatRate(estimate.Wallet.ReceivedRate))
	blockSeconds := float64(network.MaxBlockSize) / float64(network.MaxBytesPerSecond)
	addWarning(blockSeconds > max(maxBlockDelay, network.MinBlockInterval).Seconds(),
		"after a burst, a block of max_block_size waits %.0f s for max_bytes_per_second, and gets 503 meanwhile: raise that rate, or lower max_block_size", blockSeconds)
	return warnings
}

// ListWalletWarnings describes what the wallets of e demand of a relay beyond the usual link and the default memory limit.
func (e Estimate) ListWalletWarnings() (warnings []string) {
	if rate := max(e.Relay.SentRate, e.Relay.ReceivedRate); rate > usableLinkRate {
		warnings = append(warnings, fmt.Sprintf("each relay carries %s, which needs more than a 1 Gbit/s link: add relays, or lower the rate limits", FormatRate(rate)))
	}
	if e.Relay.Memory > budget.ResidentLimit {
		warnings = append(warnings, fmt.Sprintf("each relay needs more than the default memory limit of %s: add relays, or set their GOMEMLIMIT",
			humanize.IBytes(uint64(budget.ResidentLimit))))
	}
	return warnings
}

// FormatRate writes bytesPerSecond in bits per second, with three digits.
func FormatRate(bytesPerSecond float64) string {
	value, prefix := humanize.ComputeSI(max(8*bytesPerSecond, 1))
	return fmt.Sprintf("%.*f %sbit/s", max(0, 3-len(fmt.Sprint(int(value)))), value, prefix)
}
