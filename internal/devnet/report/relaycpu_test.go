package report

import (
	"fmt"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
)

func TestRelayCPUComparesEachFaultWithTheWarmFaultFreeWindow(t *testing.T) {
	builder, getTime := newLoad(10)
	addSamples := func(role string, pid int, cpuSecondsByTime map[int]float64) {
		for seconds, cpuSeconds := range cpuSecondsByTime {
			node := history.Node{Role: role}
			builder.Add(history.ResourceSample{Time: getTime(seconds), Node: node, PID: pid, CPUSeconds: cpuSeconds})
		}
	}
	addSamples(history.RoleRelay, 1, map[int]float64{0: 1, 5: 50, 17: 53, 27: 61, 47: 69})
	addSamples(history.RoleRelay, 2, map[int]float64{0: 1, 5: 50, 17: 53}) // killed
	addSamples(history.RoleRelay, 3, map[int]float64{37: 3, 47: 9})        // restarted
	addSamples(history.RoleStorage, 4, map[int]float64{0: 1, 47: 900})
	builder.Add(history.Fault{Time: getTime(17), Action: "kill", Group: "failed"},
		history.Fault{Time: getTime(18), Action: "kill", Churn: true},
		history.Fault{Time: getTime(30), Action: "restart"}) // Its window outlasts the load.
	expectEqual(t, "RelayCPU", fmt.Sprint(buildReport(t, builder).RelayCPU),
		"{10 12000 ms [{17000 ms kill failed 15 1.5}]}")

	builder.Add(history.Fault{Time: getTime(7), Action: "pause"})
	expectEqual(t, "faults without a fault-free window", len(buildReport(t, builder).RelayCPU.Faults), 0)
}
