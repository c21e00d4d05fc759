package report

import (
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// FaultWindow is the time after a fault for which the relays' CPU time is reported.
const FaultWindow = 20 * time.Second

// RelayCPU compares the CPU time of all relays after each fault with their fault-free CPU time.
type RelayCPU struct {
	// FaultFreeSeconds is measured over FaultFreeWindow and scaled to FaultWindow.
	FaultFreeSeconds float64 `json:"fault_free_seconds"`
	// FaultFreeWindow is a whole number of block intervals that ends at the first fault. It
	// excludes the first block, whose warm-up would lower every Ratio.
	FaultFreeWindow Milliseconds `json:"fault_free_window_ms"`
	Faults          []FaultCPU   `json:"faults"`
}

// FaultCPU is the CPU time of all relays in the FaultWindow after one event.
type FaultCPU struct {
	At      Milliseconds `json:"at_ms"` // since the first block
	Action  string       `json:"action"`
	Group   string       `json:"group"`
	Seconds float64      `json:"seconds"`
	Ratio   float64      `json:"ratio"` // Seconds / RelayCPU.FaultFreeSeconds
}

// measureRelayCPU omits churn, and faults whose window outlasts the load. It returns
// the zero RelayCPU if the run has no fault-free window.
func measureRelayCPU(
	samples []history.ResourceSample, faults []history.Fault, load workload, interval time.Duration,
) RelayCPU {
	if len(faults) == 0 || len(load.delivered) == 0 {
		return RelayCPU{}
	}
	firstFault := faults[0].Time
	window := min(max(FaultWindow, interval), firstFault.Sub(load.start)-interval).Truncate(interval)
	relays := newRelayCPUSeries(samples)
	measured := relays.sumSeconds(firstFault.Add(-window), firstFault)
	if measured <= 0 {
		return RelayCPU{}
	}
	result := RelayCPU{
		FaultFreeSeconds: measured * FaultWindow.Seconds() / window.Seconds(),
		FaultFreeWindow:  ToMilliseconds(window),
		Faults:           []FaultCPU{},
	}
	for _, fault := range faults {
		end := fault.Time.Add(FaultWindow)
		if fault.Churn || end > load.end.Add(interval) {
			continue
		}
		seconds := relays.sumSeconds(fault.Time, end)
		result.Faults = append(result.Faults, FaultCPU{
			At: ToMilliseconds(fault.Time.Sub(load.start)), Action: fault.Action, Group: fault.Group,
			Seconds: seconds, Ratio: seconds / result.FaultFreeSeconds,
		})
	}
	return result
}

// cpuSeries holds each process's samples of CPU time, in time order.
type cpuSeries map[seriesKey]timeSeries

func newRelayCPUSeries(samples []history.ResourceSample) cpuSeries {
	series := cpuSeries{}
	for _, sample := range samples {
		if sample.Node.Role == history.RoleRelay && sample.CPUSeconds > 0 {
			key := seriesKey{node: sample.Node, pid: sample.PID}
			series[key] = append(series[key], timePoint{sample.Time, sample.CPUSeconds})
		}
	}
	return series
}

func (series cpuSeries) sumSeconds(start, end history.Time) (seconds float64) {
	for _, samples := range series {
		seconds += samples.computeIncrease(start, end)
	}
	return seconds
}
