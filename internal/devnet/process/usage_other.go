//go:build !linux

package process

import "errors"

// ReadUsage needs the /proc file system of Linux.
func (process *Process) ReadUsage() (Usage, error) { return Usage{}, errors.ErrUnsupported }

// ReadMachineUsage needs the /proc file system of Linux.
func ReadMachineUsage([]*Process) (MachineUsage, error) { return MachineUsage{}, errors.ErrUnsupported }

// ReadSocketPackets needs the socket diagnostics of Linux.
func ReadSocketPackets() (SocketPackets, error) { return nil, errors.ErrUnsupported }

// CountSentPackets needs the /proc file system of Linux.
func (process *Process) CountSentPackets(SocketPackets) (int64, error) {
	return 0, errors.ErrUnsupported
}

// ReadCPUTime needs the /proc file system of Linux.
func (process *Process) ReadCPUTime() (CPUTime, error) { return CPUTime{}, errors.ErrUnsupported }

// ReadMachineCounters needs the /proc file system of Linux.
func ReadMachineCounters(string) (MachineCounters, error) {
	return MachineCounters{}, errors.ErrUnsupported
}
