package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// writeTable aligns the tab-separated columns that writeRows prints.
func writeTable(output io.Writer, writeRows func(io.Writer)) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	writeRows(table)
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(0, count))) }

// WriteBlocks prints one row per header.
func (r *Report) WriteBlocks(output io.Writer) error {
	return writeTable(output, func(table io.Writer) {
		fmt.Fprintln(table, "HEIGHT\tSIZE\tBEHAVIOR\tONLINE\tAVAILABLE\tUNKNOWN\tREJECTED\tP50\tP99\tMAX\tLAST REJECTION\tREBUILD")
		for _, b := range r.Blocks {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", b.formatHeight(), b.formatSize(), b.Behavior,
				b.LightNodes, b.Available, b.Unknown, b.Rejected, b.VerdictP50, b.VerdictP99, b.VerdictMax, b.RejectionMax, b.Rebuild)
		}
	})
}

// WriteSummary prints the costs, the checks and the violations. Its last line
// gives the p99 and the worst block over all honest blocks, and any violated checks.
func (r *Report) WriteSummary(output io.Writer) error {
	return writeTable(output, func(table io.Writer) {
		r.writeRoles(table)
		r.writeStages(table)
		r.writeHops(table)
		r.writeMeasurements(table)
		r.writeBehaviors(table)
		r.writeLinkability(table)
		r.writeChecks(table)
		fmt.Fprintf(table, "\n%s\n", r.formatHeadline())
	})
}

func (r *Report) writeRoles(table io.Writer) {
	heading := "\nROLE\tPROCESSES\tCPU/BLOCK (ALL)\tWRITES/BLOCK\tPACKETS/BLOCK\tRECEIVED/BLOCK\tDISK/BLOCK\tPEAK RESIDENT\n"
	for _, role := range reportedRoles {
		if cost := r.Roles[role]; cost.NodeCount > 0 {
			fmt.Fprintf(table, "%s%s\t%d\t%.2f s\t%d\t%d\t%s\t%s\t%s\n", heading, role, cost.NodeCount, r.CPUSecondsPerBlock[role],
				cost.WritesPerBlock, cost.SentPacketsPerBlock,
				formatBytes(cost.ReceivedBytesPerBlock), formatBytes(cost.DiskBytesPerBlock), formatBytes(cost.MaxResidentBytes))
			heading = ""
		}
	}
}

func (r *Report) writeStages(table io.Writer) {
	heading := "\nROLE\tMEAN TIME PER STAGE\n"
	for _, role := range reportedRoles {
		var times []string
		for _, stage := range r.Stages {
			if stage.Role == role {
				times = append(times, fmt.Sprint(stage.Name, " ", stage.Mean))
			}
		}
		if len(times) > 0 {
			fmt.Fprintf(table, "%s%s\t%s\n", heading, role, strings.Join(times, ", "))
			heading = ""
		}
	}
}

func (r *Report) writeHops(table io.Writer) {
	if len(r.Hops) > 0 {
		fmt.Fprintln(table, "\nFROM SUBMISSION TO\tP50\tP99\tMAX")
	}
	for _, hop := range r.Hops {
		fmt.Fprintf(table, "%s: %s\t%s\t%s\t%s\n", hop.Role, hop.Stage, hop.P50, hop.P99, hop.Max)
	}
}

func (r *Report) writeMeasurements(table io.Writer) {
	fmt.Fprintf(table, "\nnetwork\t%d storage nodes, %d relays, %d light nodes; start-up %s\n",
		r.Run.StorageCount, r.Run.RelayCount, r.Run.LightCount, r.Startup.Duration)
	if cost := r.LightNodePerBlock; cost != (LightCost{}) {
		fmt.Fprintf(table, "light node\t%d B down, %d B up, %d B held, %.2f writes per block\n", cost.DownloadBytes, cost.UploadBytes, cost.StoredBytes, r.LightWritesPerBlock)
		fmt.Fprintf(table, "light node dials\t%d in all after start-up\n", r.LightDialCount)
	}
	for _, role := range reportedRoles {
		if traffic, found := r.TrafficPerBlock[role]; found {
			fmt.Fprintf(table, "%s data packets\t%.0f in, %.0f out per server and block\n", role, traffic.ReceivedPackets, traffic.SentPackets)
		}
	}
	for _, row := range []struct {
		name string
		Distribution
	}{{"rejections", r.Rejections}, {"reads", r.Reads}, {"catch-up, newest", r.CatchUp.Newest}, {"catch-up, all", r.CatchUp.All}} {
		if row.Count > 0 {
			fmt.Fprintf(table, "%s\t%s (%d measured)\n", row.name, row.Distribution, row.Count)
		}
	}
	r.Followers.writeRows(table)
	for _, fault := range r.RelayCPU.Faults {
		fmt.Fprintf(table, "relay CPU\t%.1f s in the %s after %s %s at %s: %.2f x the fault-free %.1f s\n",
			fault.Seconds, FaultWindow, fault.Action, fault.Group, fault.At, fault.Ratio, r.RelayCPU.FaultFreeSeconds)
	}
	if writes := r.RelayPeerWrites; writes != (PeerWrites{}) {
		fmt.Fprintf(table, "relay writes\tper peer relay and %s: mean %.1f, worst window %.1f (at %s), worst relay %.1f\n",
			peerWriteWindow, writes.Mean, writes.WorstWindow, writes.WorstWindowAt, writes.WorstRelay)
	}
	if machine := r.Machine; machine.CoreCount > 0 {
		fmt.Fprintf(table, "machine\t%d cores: devnet %.0f%%, other processes %.0f%%, hypervisor %.0f%%, idle %.0f%%\n",
			machine.CoreCount, 100*machine.DevnetShare, 100*machine.OtherShare, 100*machine.StealShare, 100*machine.IdleShare)
	}
	if r.HostCount > 1 {
		fmt.Fprintf(table, "clock error\t%s between any two of %d hosts\n", r.ClockError, r.HostCount)
	}
	if r.UnclosedFiles > 0 {
		fmt.Fprintf(table, "unclosed histories\t%d, each of which may lack its last verdicts\n", r.UnclosedFiles)
	}
}

func (r *Report) writeBehaviors(table io.Writer) {
	if len(r.VerdictsByBehavior) < 2 {
		return
	}
	fmt.Fprintln(table, "\nBEHAVIOR\tVERDICTS\tP50\tP99\tMAX")
	for _, behavior := range slices.Sorted(maps.Keys(r.VerdictsByBehavior)) {
		pooled := r.VerdictsByBehavior[behavior]
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", behavior, pooled.Count, pooled.P50, pooled.P99, pooled.Max)
	}
}

func (r *Report) writeLinkability(table io.Writer) {
	if len(r.Linkability) > 0 {
		fmt.Fprintln(table, "\nCOALITION\tQUESTION\tCLAIM\tTRIALS\tCHANCE\tSUCCESS\t95% BOUNDS")
	}
	for _, row := range r.Linkability {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%.4g%%\t%.4g%%\t%.4g%% to %.4g%%\n", row.Coalition, row.Question, row.Claim,
			row.Trials, 100*row.Chance, 100*row.Rate, 100*row.LowerBound, 100*row.UpperBound)
	}
}

func (r *Report) writeChecks(table io.Writer) {
	fmt.Fprintln(table, "\nCHECK\tOUTCOME\tEVIDENCE")
	for _, check := range r.Checks {
		outcome := string(check.Outcome)
		if check.Outcome == OutcomeViolated {
			outcome = strings.ToUpper(outcome)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", check.Name, outcome, check.Evidence)
	}
	if len(r.Violations) > 0 {
		fmt.Fprintf(table, "\nVIOLATIONS\n%s\n", strings.Join(r.Violations, "\n"))
	}
}

func (r *Report) formatHeadline() string {
	line := "verdict p99 not measured: no honest block with online light nodes"
	if r.VerdictCount > 0 {
		line = fmt.Sprintf("verdict p99 %s over %d verdicts on honest blocks (worst block %s: %s)",
			r.VerdictP99, r.VerdictCount, Block{Height: r.WorstBlockHeight}.formatHeight(), r.WorstBlockP99)
	}
	if len(r.Run.Labels) > 0 {
		line += " [" + strings.Join(r.Run.Labels, ", ") + "]"
	}
	if err := r.Err(); err != nil {
		line += fmt.Sprintf("; FAILED, %v", err)
	}
	return line
}
