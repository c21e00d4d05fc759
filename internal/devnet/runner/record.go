package runner

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// openHistory starts this process's history file. If an earlier runner of the
// same run was killed, it records the end of that runner's light nodes.
func (r *runner) openHistory() (err error) {
	lastWrite := findLastWrite(r.HistoryDirectory)
	if r.recorder, err = r.Plan.OpenHistory(r.HistoryDirectory, r.HostName, "runner"); err != nil {
		return err
	}
	r.updateTally()
	for _, swarm := range r.host.Swarms {
		r.recordSwarmExit(swarm, lastWrite)
	}
	if r.isProducerHost() && r.tally.GetRun().Time == 0 {
		r.recorder.Record(describeRun(r.Plan, listDiskLabels(r.DataDirectory)))
	}
	return nil
}

// findLastWrite returns the latest modification time in directory, or zero.
func findLastWrite(directory string) (latest history.Time) {
	entries, _ := os.ReadDir(directory) // The directory is absent in a new run.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			latest = max(latest, history.FromTime(info.ModTime()))
		}
	}
	return latest
}

// recordSwarmExit records that the light nodes of a killed swarm went offline.
func (r *runner) recordSwarmExit(swarm plan.Swarm, exitTime history.Time) {
	lights := slices.DeleteFunc(r.tally.ListOnlineLights(), func(id history.LightID) bool {
		lightIndex := int(id) % r.timeline.Network.LightCount
		return lightIndex < swarm.FirstLight || lightIndex >= swarm.FirstLight+swarm.LightCount
	})
	if len(lights) > 0 {
		r.recorder.Record(history.Presence{Time: exitTime, Lights: lights})
	}
}

func describeRun(runPlan *plan.Plan, labels []string) history.Run {
	timeline := runPlan.Timeline
	network, limits := timeline.Network, timeline.Limits
	run := history.Run{
		Scenario: timeline.Name, Seed: timeline.Seed, Required: timeline.Require, Labels: labels, ClockHost: runPlan.ReaderHost,
		StorageCount: network.StorageCount, RelayCount: network.RelayCount, BlockSize: int(network.BlockSize),
		Interval: time.Duration(network.Interval), Retention: time.Duration(network.Retention),
		Colluding: selectServers(timeline, true), TransitionCount: len(timeline.Transitions),
		ExternalBlocks: !runPlan.HasScenario() || runPlan.Resumed || runPlan.UntilSignal,
		Limits: history.Limits{
			VerdictP99: time.Duration(limits.GetVerdictP99()), MinPooledVerdicts: limits.MinPooledVerdicts,
			CatchUpNewest: time.Duration(limits.CatchUpNewest), CatchUpAll: time.Duration(limits.CatchUpAll),
			VerdictMax: time.Duration(limits.VerdictMax), ResidentBytes: map[string]int64{}, Counts: limits.Counts,
		},
	}
	if runPlan.ShareSignatureChecks {
		run.Labels = append(run.Labels, "shared signature checks")
	}
	for role, size := range limits.Resident {
		run.Limits.ResidentBytes[role] = int64(size)
	}
	for index := range network.LightCount {
		if light := (scenario.Node{Role: scenario.RoleLight, Index: index}); !timeline.IsMalicious(light) && !timeline.StartsOffline(light) {
			run.LightCount++
		}
	}
	for _, host := range runPlan.Hosts {
		run.Hosts = append(run.Hosts, host.Name)
	}
	return run
}

// selectServers returns the storage nodes and relays that collude, or all others.
func selectServers(timeline *scenario.Timeline, colluding bool) history.ServerSet {
	selectIndices := func(role scenario.Role) (indices []int) {
		for index := range timeline.CountNodes(role) {
			if isColluding(timeline, scenario.Node{Role: role, Index: index}) == colluding {
				indices = append(indices, index)
			}
		}
		return indices
	}
	return history.ServerSet{Storage: selectIndices(scenario.RoleStorage), Relays: selectIndices(scenario.RoleRelay)}
}

// describeFault lists only servers by name, because Presence events name the light nodes.
func describeFault(event scenario.Event) history.Fault {
	nodes := event.Nodes.ListNodes()
	fault := history.Fault{
		Action: string(event.Action), Group: event.Group, Churn: event.Churn,
		Detail: english.Plural(len(nodes), "node", ""),
	}
	for _, node := range nodes {
		if node.Role != scenario.RoleLight {
			fault.Nodes = append(fault.Nodes, history.Node{Role: string(node.Role), Index: node.Index})
		}
	}
	if event.Disk != "" {
		fault.Detail += fmt.Sprintf(", %s disk", event.Disk)
	}
	if event.External {
		fault.Detail += ", external"
	}
	return fault
}
