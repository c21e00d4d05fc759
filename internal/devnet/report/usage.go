package report

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// The scopes of a Usage.
const (
	ScopeMachines  = "machines"
	ScopeProcesses = "processes"
)

// Usage divides the CPU time of the machines that run the same roles, or of a role's processes, into shares between 0 and 1.
type Usage struct {
	Scope string `json:"scope"`
	// Role joins the roles of a machine with "+".
	Role      string `json:"role"`
	HostCount int    `json:"host_count"`
	// UsedCores is the mean number of cores that are busy or sending on one host.
	UsedCores float64 `json:"used_cores"`
	// BusyShare is spent in user code, and SendingShare in the kernel, which mostly sends and receives.
	BusyShare    float64 `json:"busy_share"`
	SendingShare float64 `json:"sending_share"`
	// Only machines have a DiskShare, a StealShare (the hypervisor) and traffic.
	DiskShare    float64 `json:"disk_share"`
	StealShare   float64 `json:"steal_share"`
	WaitingShare float64 `json:"waiting_share"`
	// BusiestHost has the lowest share of waiting, BusiestWaitingShare.
	BusiestHost         string  `json:"busiest_host"`
	BusiestWaitingShare float64 `json:"busiest_waiting_share"`
	// The traffic is that of one machine's interface per block, over the whole period of the blocks.
	ReceivedBytes   int64 `json:"received_bytes_per_block,omitzero"`
	SentBytes       int64 `json:"sent_bytes_per_block,omitzero"`
	ReceivedPackets int64 `json:"received_packets_per_block,omitzero"`
	SentPackets     int64 `json:"sent_packets_per_block,omitzero"`
}

// usageKey has an empty role for the host itself.
type usageKey struct{ host, role string }

type usageCounters map[usageKey]counterSet

func newUsageCounters(events []history.UsageSeries) usageCounters {
	counters := usageCounters{}
	for _, event := range events {
		getCounterSet(counters, usageKey{event.Host, getReportedRole(history.Node{Role: event.Role})}).addSamples(event.Time, event.Samples)
	}
	return counters
}

// sumCPUSeconds returns the CPU time of the processes of role during period.
func (u usageCounters) sumCPUSeconds(role string, period window) (seconds float64) {
	for key, counters := range u {
		if key.role == role {
			seconds += (counters.sumIncreases(history.UsageUser, period) + counters.sumIncreases(history.UsageKernel, period)) / 1000
		}
	}
	return seconds
}

// measureUsage gives the shares during windows, and the traffic of blockCount blocks during period.
// It omits the machines on which no node ran during windows.
func (u usageCounters) measureUsage(windows []window, period window, blockCount int) []Usage {
	groups := map[Usage][]usageKey{}
	for key := range u {
		if key.role != "" {
			continue
		}
		var roles []string
		for _, role := range reportedRoles {
			if roleKey := (usageKey{key.host, role}); u[roleKey].sumIncreases(history.UsageCapacity, windows...) > 0 {
				group := Usage{Scope: ScopeProcesses, Role: role}
				roles, groups[group] = append(roles, role), append(groups[group], roleKey)
			}
		}
		if group := (Usage{Scope: ScopeMachines, Role: strings.Join(roles, "+")}); len(roles) > 0 {
			groups[group] = append(groups[group], key)
		}
	}
	usages := []Usage{}
	for _, usage := range slices.SortedFunc(maps.Keys(groups), compareUsages) {
		keys := groups[usage]
		slices.SortFunc(keys, func(a, b usageKey) int { return cmp.Compare(a.host, b.host) })
		usage.HostCount = len(keys)
		u.setShares(&usage, keys, windows)
		for _, key := range keys {
			var single Usage
			if u.setShares(&single, []usageKey{key}, windows); usage.BusiestHost == "" || single.WaitingShare < usage.BusiestWaitingShare {
				usage.BusiestHost, usage.BusiestWaitingShare = key.host, single.WaitingShare
			}
		}
		getMean := func(name string) float64 { return divide(u.sumIncreases(keys, name, period), len(keys)*blockCount) }
		usage.ReceivedBytes, usage.SentBytes = int64(1024*getMean(history.UsageReceivedKiB)), int64(1024*getMean(history.UsageSentKiB))
		usage.ReceivedPackets, usage.SentPackets = int64(getMean(history.UsageReceivedPackets)), int64(getMean(history.UsageSentPackets))
		usages = append(usages, usage)
	}
	return usages
}

func compareUsages(a, b Usage) int {
	return cmp.Or(cmp.Compare(a.Scope, b.Scope), slices.Index(reportedRoles, a.Role)-slices.Index(reportedRoles, b.Role), cmp.Compare(a.Role, b.Role))
}

func (u usageCounters) sumIncreases(keys []usageKey, name string, windows ...window) (sum float64) {
	for _, key := range keys {
		sum += u[key].sumIncreases(name, windows...)
	}
	return sum
}

func (u usageCounters) setShares(usage *Usage, keys []usageKey, windows []window) {
	getSum := func(name string) float64 { return max(0, u.sumIncreases(keys, name, windows...)) }
	user, kernel, disk, steal := getSum(history.UsageUser), getSum(history.UsageKernel), getSum(history.UsageDisk), getSum(history.UsageSteal)
	used := user + kernel + disk + steal
	total := max(getSum(history.UsageCapacity), used+getSum(history.UsageIdle))
	var duration Milliseconds
	for _, w := range windows {
		duration += ToMilliseconds(w.getDuration())
	}
	usage.UsedCores = computeRatio(user+kernel, float64(duration)*float64(len(keys)))
	usage.BusyShare, usage.SendingShare = computeRatio(user, total), computeRatio(kernel, total)
	usage.DiskShare, usage.StealShare, usage.WaitingShare = computeRatio(disk, total), computeRatio(steal, total), computeRatio(total-used, total)
}
