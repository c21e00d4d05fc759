package runner

import (
	"context"
	"maps"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/process"
)

const (
	// Usage is read every minUsageInterval, or every usageIntervalPerProcess for each process if that is longer.
	minUsageInterval        = 100 * time.Millisecond
	usageIntervalPerProcess = 750 * time.Microsecond
	usageRecordLength       = 50
)

// usageSampler divides the CPU time of the host, and of each role on it, finely enough to resolve the phases of a block.
type usageSampler struct {
	*runner
	interfaceName string
	// series is keyed by role, and by "" for the host.
	series map[string]*history.SeriesBuilder
	// totals holds the counters of each role, which outlast its processes.
	totals   map[string]map[string]int64
	cpuTimes map[*process.Process]process.CPUTime
	lastRead time.Time
}

// sampleUsage records UsageSeries until ctx ends. It records nothing unless the platform is Linux.
func (r *runner) sampleUsage(ctx context.Context) {
	s := &usageSampler{
		runner: r, interfaceName: findInterfaceName(ctx, r.host.Address), lastRead: time.Now(),
		series: map[string]*history.SeriesBuilder{}, totals: map[string]map[string]int64{},
	}
	interval := max(minUsageInterval, time.Duration(len(r.listNodes()))*usageIntervalPerProcess)
	for isRunning := s.readUsage(); isRunning; {
		isRunning = timing.Sleep(ctx, interval)
		s.readUsage()
		for role, series := range s.series {
			if series.Len() >= usageRecordLength || !isRunning {
				start, samples := series.TakeSamples()
				r.recorder.Record(history.UsageSeries{Time: start, Host: r.HostName, Role: role, Samples: samples})
			}
		}
	}
}

func (s *usageSampler) readUsage() (isSupported bool) {
	machine, err := process.ReadMachineCounters(s.interfaceName)
	if err != nil {
		return false
	}
	now := time.Now()
	s.addReading(now, "", map[string]int64{
		history.UsageUser: machine.User.Milliseconds(), history.UsageKernel: machine.Kernel.Milliseconds(),
		history.UsageSteal: machine.Steal.Milliseconds(), history.UsageDisk: machine.Disk.Milliseconds(), history.UsageIdle: machine.Idle.Milliseconds(),
		history.UsageReceivedKiB: machine.ReceivedBytes >> 10, history.UsageSentKiB: machine.SentBytes >> 10,
		history.UsageReceivedPackets: machine.ReceivedPackets, history.UsageSentPackets: machine.SentPackets,
	})
	cpuTimes, coreCounts := map[*process.Process]process.CPUTime{}, map[string]float64{}
	for _, n := range s.listNodes() {
		if s.totals[n.Role] == nil {
			s.totals[n.Role] = map[string]int64{}
		}
		running := n.current.Load()
		if running == nil {
			continue
		}
		if cpuTime, err := running.ReadCPUTime(); err == nil {
			cpuTimes[running] = cpuTime
			s.totals[n.Role][history.UsageUser] += (cpuTime.User - s.cpuTimes[running].User).Milliseconds()
			s.totals[n.Role][history.UsageKernel] += (cpuTime.Kernel - s.cpuTimes[running].Kernel).Milliseconds()
			coreCounts[n.Role] += float64(n.processorCount) * running.GetRunShare()
		}
	}
	for role, totals := range s.totals {
		totals[history.UsageCapacity] += int64(min(coreCounts[role], float64(runtime.GOMAXPROCS(0)))*float64(now.UnixMilli()-s.lastRead.UnixMilli()) + 0.5)
		s.addReading(now, role, maps.Clone(totals))
	}
	s.cpuTimes, s.lastRead = cpuTimes, now
	return true
}

func (s *usageSampler) addReading(now time.Time, role string, totals map[string]int64) {
	if s.series[role] == nil {
		s.series[role] = new(history.SeriesBuilder)
	}
	s.series[role].AddReading(history.FromTime(now), totals)
}

// findInterfaceName returns the network interface that holds hostAddress, or "" if there is none, as behind a NAT.
func findInterfaceName(ctx context.Context, hostAddress string) string {
	hostIPs, _ := net.DefaultResolver.LookupIP(ctx, "ip", hostAddress)
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs()
		for _, address := range addresses {
			if network, isIP := address.(*net.IPNet); isIP && slices.ContainsFunc(hostIPs, network.IP.Equal) {
				return candidate.Name
			}
		}
	}
	return ""
}
