package main

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/baltra/dasnet/internal/base/tomlfile"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/sizing"
)

const maxWalletCount = 100_000_000

// printNetworkSizing prints what one process of each role needs at the limits of network.
func printNetworkSizing(output io.Writer, network *roster.Network, walletCount int) error {
	// A rebuild must succeed although 30% of the wallets have left.
	const remainingPercent = 70
	const memoryStep = 128 << 20
	estimate := sizing.NewEstimate(network, walletCount)
	formatCount := func(count int) string { return humanize.Comma(int64(count)) }
	fmt.Fprintf(output, "\nNeeds of one node with %s every %s and %s wallets (--wallets). Memory covers a backlog, and traffic excludes readers.\n",
		formatSize(int64(estimate.Block.BlockLength)), tomlfile.Duration(estimate.Interval), formatCount(walletCount))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROLE\tCORES\tCPU PER BLOCK\tMEMORY\tBLOCKS ON DISK\tLEDGER\tIN\tOUT\tIN, 30 DAYS\tOUT, 30 DAYS")
	for _, row := range []struct {
		role string
		sizing.Needs
	}{{"producer", estimate.Producer}, {"storage", estimate.Storage}, {"relay", estimate.Relay}, {"gateway", estimate.Gateway}, {"wallet", estimate.Wallet}} {
		coreCount := "-"
		if row.CoreCount > 0 {
			coreCount = strconv.Itoa(row.CoreCount)
		}
		fmt.Fprintf(table, "%s\t%s\t%d ms\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", row.role, coreCount, row.CPUPerBlock.Round(time.Millisecond).Milliseconds(),
			formatSize((row.Memory+memoryStep-1)/memoryStep*memoryStep), formatSize(row.BlockDisk), formatSize(row.LedgerDisk),
			sizing.FormatRate(row.ReceivedRate), sizing.FormatRate(row.SentRate),
			humanize.Bytes(uint64(row.ReceivedPerMonth())), humanize.Bytes(uint64(row.SentPerMonth())))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	onlineCount := int(math.Ceil(float64(estimate.RebuildWalletCount)/remainingPercent)) * 100
	fmt.Fprintf(table, "\narchive\tgrows by %s in 30 days\n", formatSize(int64(estimate.ArchivePerMonth)))
	fmt.Fprintf(table, "rebuild\tneeds the cells of %s wallets for a block of %s, or %s wallets of which %d%% leave\n",
		formatCount(estimate.RebuildWalletCount), formatSize(int64(network.MaxBlockSize)), formatCount(onlineCount), 100-remainingPercent)
	if walletCount < onlineCount {
		fmt.Fprintf(table, "warning\t%s wallets are too few to rely on for such a block if every server loses it\n", formatCount(walletCount))
	}
	for _, warning := range estimate.ListWalletWarnings() {
		fmt.Fprintf(table, "warning\t%s\n", warning)
	}
	return table.Flush()
}

// formatSize returns "-" for 0.
func formatSize(size int64) string {
	if size == 0 {
		return "-"
	}
	return humanize.IBytes(uint64(size))
}
