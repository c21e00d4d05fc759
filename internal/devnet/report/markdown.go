package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/baltra/dasnet/internal/devnet/history"
)

const (
	// maxKindCount bounds the kinds of messages that are listed for a role, and maxTimeRowCount the rows of the table by time.
	maxKindCount           = 8
	maxTimeRowCount        = 40
	maxRelayCount          = 5
	maxMissingVerdictCount = 10
)

// markdownEscaper keeps the names of scenarios, labels and hosts literal.
var markdownEscaper = strings.NewReplacer(`\`, `\\`, "|", `\|`, "*", `\*`, "_", `\_`, "`", "\\`", "[", `\[`, "<", `\<`, "&", `\&`, "~", `\~`, "\n", " ", "\r", " ")

type markdown struct{ strings.Builder }

func (m *markdown) writeLine(format string, arguments ...any) {
	fmt.Fprintf(m, "%s\n\n", markdownEscaper.Replace(fmt.Sprintf(format, arguments...)))
}

// writeTable writes nothing without rows.
func (m *markdown) writeTable(heading []string, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	for _, row := range slices.Concat([][]string{heading, slices.Repeat([]string{"---"}, len(heading))}, rows) {
		for _, cell := range row {
			fmt.Fprintf(m, "| %s ", markdownEscaper.Replace(cell))
		}
		m.WriteString("|\n")
	}
	m.WriteString("\n")
}

func formatCount[Number int | int64 | float64](count Number) string {
	if value := float64(count); value < 10 && value != math.Round(value) {
		return fmt.Sprintf("%.1f", value)
	}
	return humanize.Comma(int64(math.Round(float64(count))))
}

func formatLatency(latency Milliseconds) string {
	if !latency.IsFinite() {
		return latency.String()
	}
	return formatCount(math.Ceil(float64(latency)))
}

func formatShare(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func formatMiB(received, sent float64) string {
	return fmt.Sprintf("%.1f, %.1f", received/(1<<20), sent/(1<<20))
}

// FormatPhases returns the phase tables and the relays' traffic as Markdown.
func (r *Report) FormatPhases() string {
	var m markdown
	m.writeLine("## Where the time goes: %s", cmp.Or(r.Run.Scenario, "devnet"))
	m.writeLine("%d storage nodes, %d relays and %s light nodes on %s, with a clock error of %s; %s.",
		r.Run.StorageCount, r.Run.RelayCount, formatCount(r.Run.LightCount), english.Plural(r.HostCount, "host", ""), r.ClockError, r.formatHeadline())
	m.writeOverview(r.PhaseTables)
	for _, table := range r.PhaseTables {
		m.writeLine("### %s: %s, %s", table.formatHeights(), table.Behavior, formatBytes(int64(table.SizeBytes)))
		m.writePhases(table.Phases)
		m.writeUsage(table.Usage)
		m.writeTraffic(table)
		m.writeEvents(table)
	}
	m.writeMissingVerdicts(r.MissingVerdicts)
	relays := slices.DeleteFunc(slices.Clone(r.ServerTraffic), func(server ServerTraffic) bool {
		return server.Role != history.RoleRelay || len(server.BySecond) == 0
	})
	if len(relays) > 0 {
		m.writeLine("### Relays over time")
		m.writeTrafficByTime(relays, max(1, int(r.Run.Interval.Seconds())))
		m.writeBusiestRelays(relays)
	}
	return strings.TrimSuffix(m.String(), "\n")
}

func (t PhaseTable) formatHeights() string {
	switch {
	case t.LastHeight == 0:
		return "No height"
	case t.FirstHeight == t.LastHeight:
		return fmt.Sprint("Block ", t.FirstHeight)
	}
	return fmt.Sprintf("Blocks %d to %d", t.FirstHeight, t.LastHeight)
}

func (m *markdown) writeOverview(tables []PhaseTable) {
	var rows [][]string
	for _, table := range tables {
		verdict := Phase{Half: notMeasured, P99: notMeasured, WorstP99: notMeasured}
		if index := slices.IndexFunc(table.Phases, func(phase Phase) bool { return phase.Role == roleLight }); index >= 0 {
			verdict = table.Phases[index]
		}
		relay := table.Traffic[history.RoleRelay]
		rows = append(rows, []string{
			table.formatHeights(), table.Behavior, formatLatency(verdict.Half), formatLatency(verdict.P99), formatLatency(verdict.WorstP99),
			fmt.Sprintf("%.2f", table.LightWritesPerBlock), formatCount(relay.ReceivedPackets + relay.SentPackets),
			fmt.Sprintf("%.2f", table.CPUSecondsPerBlock[history.RoleRelay]), formatCount(table.Traffic[history.RoleProducer].SentPackets),
		})
	}
	m.writeTable([]string{
		"Blocks", "Behavior", "Typical verdict, ms", "Slowest 1%", "... on the worst block",
		"Per block: a light node's writes", "A relay's packets, in and out", "Core-seconds of all relays", "Packets that the producer sends",
	}, rows)
}

func (m *markdown) writePhases(phases []Phase) {
	var rows [][]string
	for _, phase := range phases {
		rows = append(rows, []string{
			phase.Role + ": " + phase.Stage, formatCount(phase.NodeCount),
			formatLatency(phase.Half), formatLatency(phase.P90), formatLatency(phase.Last), strings.Join(phase.LastNodes, ", "),
		})
	}
	m.writeTable([]string{"Milliseconds from submission, median block", "Nodes", "Half", "90%", "Last", "Most often last"}, rows)
}

func (m *markdown) writeUsage(usages []Usage) {
	var rows [][]string
	for _, usage := range usages {
		name, disk, steal, busiest, bytes, packets := usage.Role+" processes", "", "", "", "", ""
		if usage.Scope == ScopeMachines {
			name, disk, steal = fmt.Sprintf("%s machines (%d)", usage.Role, usage.HostCount), formatShare(usage.DiskShare), formatShare(usage.StealShare)
			bytes = formatMiB(float64(usage.ReceivedBytes), float64(usage.SentBytes))
			packets = formatCount(usage.ReceivedPackets + usage.SentPackets)
		}
		if usage.HostCount > 1 {
			busiest = fmt.Sprintf("%s on %s", formatShare(usage.BusiestWaitingShare), usage.BusiestHost)
		}
		rows = append(rows, []string{
			name, fmt.Sprintf("%.2f", usage.UsedCores), formatShare(usage.BusyShare), formatShare(usage.SendingShare), disk, steal, formatShare(usage.WaitingShare), busiest, bytes, packets,
		})
	}
	m.writeTable([]string{
		"Until 90% of the verdicts", "Cores used per host", "Busy", "Sending", "Disk", "Hypervisor", "Waiting", "Least waiting", "Interface per block: MiB in, out", "Packets",
	}, rows)
}

// listTopKinds returns the names of the most frequent kinds of messages among counters.
func listTopKinds(counters map[string]float64) []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(counters)), func(name string) bool { return isPacketCounter(name) || isByteCounter(name) })
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(counters[b], counters[a]) })
	return names[:min(len(names), maxKindCount)]
}

func (m *markdown) writeTraffic(table PhaseTable) {
	var rows [][]string
	for _, role := range reportedRoles {
		traffic, found := table.Traffic[role]
		if !found {
			continue
		}
		var kinds []string
		for _, name := range listTopKinds(traffic.Counters) {
			kinds = append(kinds, name+" "+formatCount(traffic.Counters[name]))
		}
		rows = append(rows, []string{
			role, formatCount(traffic.ReceivedPackets), formatCount(traffic.SentPackets), formatMiB(traffic.ReceivedBytes, traffic.SentBytes), strings.Join(kinds, "; "),
		})
	}
	m.writeTable([]string{"One server per block", "Packets in", "Packets out", "MiB in, out", "Most frequent messages"}, rows)
}

func (m *markdown) writeEvents(table PhaseTable) {
	var rows [][]string
	for _, role := range reportedRoles {
		counts := table.Events[role]
		var events []string
		for _, name := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) }) {
			events = append(events, name+" "+formatCount(counts[name]))
		}
		if len(events) > 0 {
			rows = append(rows, []string{role, strings.Join(events, "; ")})
		}
	}
	m.writeTable([]string{"All nodes, all blocks", "Drops of servers, and events of light nodes"}, rows)
}

func (m *markdown) writeMissingVerdicts(missingVerdicts []history.MissingVerdict) {
	var rows [][]string
	for _, missing := range missingVerdicts[:min(len(missingVerdicts), maxMissingVerdictCount)] {
		rows = append(rows, []string{fmt.Sprint(missing.Light), fmt.Sprint(missing.Height), missing.Reason, missing.NodeStatus})
	}
	if len(rows) > 0 {
		m.writeLine("### Some light nodes that lacked a verdict near the end")
	}
	m.writeTable([]string{"Node", "Lowest missing height", "Reason", "Status"}, rows)
}

// listPacketsBySecond adds up both directions of all links.
func (s ServerTraffic) listPacketsBySecond() (packetCounts []int64) {
	for name, increases := range s.BySecond {
		if packetCounts == nil {
			packetCounts = make([]int64, len(increases))
		}
		if isPacketCounter(name) {
			for second, increase := range increases {
				packetCounts[second] += increase
			}
		}
	}
	return packetCounts
}

func sumCounts(counts []int64) (sum float64) {
	for _, count := range counts {
		sum += float64(count)
	}
	return sum
}

// writeTrafficByTime has a row for every few multiples of stepSeconds, so that rows hold equal numbers of regular blocks.
func (m *markdown) writeTrafficByTime(relays []ServerTraffic, stepSeconds int) {
	totals, packetCounts := map[string]float64{}, make([][]int64, len(relays))
	for index, relay := range relays {
		packetCounts[index] = relay.listPacketsBySecond()
		for name, increases := range relay.BySecond {
			totals[name] += sumCounts(increases)
		}
	}
	kinds, secondCount := listTopKinds(totals), len(packetCounts[0])
	stepSeconds *= 1 + (secondCount-1)/(stepSeconds*maxTimeRowCount)
	var rows [][]string
	for start := 0; start < secondCount; start += stepSeconds {
		end, runningCount, sums := min(start+stepSeconds, secondCount), 0, make([]float64, 1+len(kinds))
		for index, relay := range relays {
			if packetCount := sumCounts(packetCounts[index][start:end]); packetCount > 0 {
				runningCount, sums[0] = runningCount+1, sums[0]+packetCount
			}
			for kindIndex, name := range kinds {
				if increases, found := relay.BySecond[name]; found {
					sums[1+kindIndex] += sumCounts(increases[start:end])
				}
			}
		}
		row := []string{fmt.Sprintf("%d to %d s", start, end)}
		for _, sum := range sums {
			row = append(row, formatCount(divide(sum, runningCount*(end-start))))
		}
		rows = append(rows, row)
	}
	m.writeTable(append([]string{"One relay per second", "Packets, in and out"}, kinds...), rows)
}

func (m *markdown) writeBusiestRelays(relays []ServerTraffic) {
	totals := map[history.Node]float64{}
	for _, relay := range relays {
		totals[relay.Node] = sumCounts(relay.listPacketsBySecond())
	}
	slices.SortStableFunc(relays, func(a, b ServerTraffic) int { return cmp.Compare(totals[b.Node], totals[a.Node]) })
	var rows [][]string
	for _, relay := range relays[:min(len(relays), maxRelayCount)] {
		packetCounts := relay.listPacketsBySecond()
		peak := slices.Max(packetCounts)
		rows = append(rows, []string{
			relay.String(), formatCount(totals[relay.Node]), fmt.Sprintf("%.2f", computeRatio(totals[relay.Node], totals[relays[len(relays)/2].Node])),
			fmt.Sprintf("%s at %d s", formatCount(peak), slices.Index(packetCounts, peak)),
		})
	}
	m.writeTable([]string{"Busiest relays", "Packets, in and out", "Against the median relay", "Peak second"}, rows)
}
