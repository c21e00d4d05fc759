package process

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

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
