// Package process starts child processes that cannot outlive their parent, and
// injects faults into them from outside.
package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// Process is a running or finished member of a Group.
type Process struct {
	command *exec.Cmd
	done    chan struct{}
	// initialOOMKillCount is the result of readOOMKillCount before the process started.
	initialOOMKillCount int
	suspension          suspension
	// sockets and sentPacketCount are the state of CountSentPackets.
	sockets         SocketPackets
	sentPacketCount int64
}

// Usage is the kernel's account of a process since it started.
type Usage struct {
	CPUSeconds        float64
	PeakResidentBytes int64
	// WriteCount is the number of write system calls, on sockets and on other descriptors.
	WriteCount int64
}

// MachineUsage is the kernel's account of all cores.
type MachineUsage struct {
	CoreCount                 int
	IdleSeconds, StealSeconds float64
	// OwnSeconds is the CPU time of this process and its children.
	OwnSeconds float64
}

// CPUTime is the time of one core that was spent in user code and in the kernel.
type CPUTime struct{ User, Kernel time.Duration }

// MachineCounters divides the time of all cores since the machine started, and counts the traffic of one interface.
type MachineCounters struct {
	CPUTime
	Steal, Disk, Idle                                      time.Duration
	ReceivedBytes, SentBytes, ReceivedPackets, SentPackets int64
}

// SocketPackets maps the inode of a TCP socket to the segments that it has sent, acknowledgements included.
type SocketPackets map[uint32]uint32

// Start runs arguments[0] with this process's environment and the entries of
// environment ("NAME=value"). Output is appended to logPath.
func (group *Group) Start(arguments, environment []string, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...) // The last duplicate wins.
	// Hiding *os.File makes exec use a pipe, so the child still logs under SetWritesFail.
	output := struct{ io.Writer }{logFile}
	command.Stdout, command.Stderr = output, output
	started := &Process{command: command, done: make(chan struct{}), initialOOMKillCount: readOOMKillCount()}
	if err := group.startMember(command); err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", arguments[0], err), logFile.Close())
	}
	go func() {
		defer close(started.done)
		defer logFile.Close()
		_ = command.Wait() // Wait's callers read the result from ProcessState.
	}()
	return started, nil
}

// PID returns the process ID.
func (process *Process) PID() int { return process.command.Process.Pid }

// Wait waits for the process to exit and returns its final state.
func (process *Process) Wait() *os.ProcessState {
	<-process.done
	return process.command.ProcessState
}

// Kill ends the process at once, even if it is paused, and waits for it.
func (process *Process) Kill() {
	_ = process.command.Process.Kill() // Fails only if the process has exited.
	<-process.done
}

// Terminate requests an orderly exit and kills the process after timeout.
func (process *Process) Terminate(timeout time.Duration) {
	// The last call also continues a process that was stopped from outside.
	_ = errors.Join(process.SetRunShare(0), process.SetPaused(false), process.setStopped(false))
	if process.command.Process.Signal(syscall.SIGTERM) == nil {
		select {
		case <-process.done:
		case <-time.After(timeout):
		}
	}
	process.Kill()
}
