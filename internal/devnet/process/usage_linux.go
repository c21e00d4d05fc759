package process

import (
	"errors"

	"github.com/prometheus/procfs"
)

// ReadUsage also works while the process is paused or overloaded.
func (process *Process) ReadUsage() (Usage, error) {
	entry, err := procfs.NewProc(process.PID())
	if err != nil {
		return Usage{}, err
	}
	stat, statErr := entry.Stat()
	status, statusErr := entry.NewStatus()
	return Usage{CPUSeconds: stat.CPUTime(), PeakResidentBytes: int64(status.VmHWM)}, errors.Join(statErr, statusErr)
}
