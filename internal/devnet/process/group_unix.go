//go:build unix

package process

import (
	"fmt"
	"io"
	"math"
	"os/exec"
	"syscall"
)

// watchdogScript kills its own process group when its standard input closes,
// which the kernel does however the parent ends. It ignores the SIGHUP that an
// orphaned group with a stopped member receives.
const watchdogScript = `trap '' HUP INT TERM; read line; kill -s KILL 0`

// Group is a process group led by a watchdog. It is separate from the
// terminal's group, so Ctrl-C reaches only the parent.
type Group struct {
	watchdog *exec.Cmd
	input    io.Closer
}

// NewGroup returns an empty group. The caller must call Close.
func NewGroup() (*Group, error) {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the process group watchdog: %w", err)
	}
	return &Group{watchdog: watchdog, input: input}, nil
}

func (group *Group) startMember(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group.watchdog.Process.Pid}
	return command.Start()
}

// Close kills the remaining members.
func (group *Group) Close() {
	_ = group.input.Close()
	_ = group.watchdog.Wait() // The watchdog always ends by SIGKILL.
}

func (process *Process) setStopped(isStopped bool) error {
	if isStopped {
		return process.command.Process.Signal(syscall.SIGSTOP)
	}
	return process.command.Process.Signal(syscall.SIGCONT)
}

// GetOpenFileLimit returns the number of files that a Go process on this machine can open.
// The Go runtime has raised the soft limit as far as the hard limit allows.
func GetOpenFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Getrlimit fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}
