package process

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// clockTick is the unit of CPU times in /proc.
const clockTick = 10 * time.Millisecond

// ReadUsage also works while the process is paused or overloaded.
func (process *Process) ReadUsage() (Usage, error) {
	entry, err := procfs.NewProc(process.PID())
	if err != nil {
		return Usage{}, err
	}
	stat, statErr := entry.Stat()
	status, statusErr := entry.NewStatus()
	transfers, _ := entry.IO() // A kernel without I/O accounting leaves WriteCount at 0.
	usage := Usage{CPUSeconds: stat.CPUTime(), PeakResidentBytes: int64(status.VmHWM), WriteCount: int64(transfers.SyscW)}
	return usage, errors.Join(statErr, statusErr)
}

// ReadMachineUsage takes the running children. The kernel adds the finished ones to this process.
func ReadMachineUsage(children []*Process) (MachineUsage, error) {
	var usage MachineUsage
	for _, child := range children {
		running, _ := child.ReadUsage() // A child that has just finished counts below.
		usage.OwnSeconds += running.CPUSeconds
	}
	for _, scope := range []int{unix.RUSAGE_SELF, unix.RUSAGE_CHILDREN} {
		var resources unix.Rusage
		if err := unix.Getrusage(scope, &resources); err != nil {
			return usage, err
		}
		usage.OwnSeconds += time.Duration(resources.Utime.Nano() + resources.Stime.Nano()).Seconds()
	}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return usage, err
	}
	stat, err := system.Stat()
	usage.CoreCount, usage.IdleSeconds, usage.StealSeconds = len(stat.CPU), stat.CPUTotal.Idle+stat.CPUTotal.Iowait, stat.CPUTotal.Steal
	return usage, err
}

// ReadCPUTime is the cheap part of ReadUsage.
func (process *Process) ReadCPUTime() (CPUTime, error) {
	entry, err := procfs.NewProc(process.PID())
	if err != nil {
		return CPUTime{}, err
	}
	stat, err := entry.Stat()
	return CPUTime{User: time.Duration(stat.UTime) * clockTick, Kernel: time.Duration(stat.STime) * clockTick}, err
}

// ReadMachineCounters counts the traffic of the network interface called interfaceName, or none if that does not exist.
func ReadMachineCounters(interfaceName string) (MachineCounters, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return MachineCounters{}, err
	}
	stat, statErr := system.Stat()
	devices, devicesErr := system.NetDev()
	cpu, device := stat.CPUTotal, devices[interfaceName]
	toDuration := func(seconds float64) time.Duration {
		return time.Duration(seconds * float64(time.Second)).Round(clockTick)
	}
	return MachineCounters{
		CPUTime: CPUTime{User: toDuration(cpu.User + cpu.Nice), Kernel: toDuration(cpu.System + cpu.IRQ + cpu.SoftIRQ)},
		Steal:   toDuration(cpu.Steal), Disk: toDuration(cpu.Iowait), Idle: toDuration(cpu.Idle),
		ReceivedBytes: int64(device.RxBytes), SentBytes: int64(device.TxBytes),
		ReceivedPackets: int64(device.RxPackets), SentPackets: int64(device.TxPackets),
	}, errors.Join(statErr, devicesErr)
}
