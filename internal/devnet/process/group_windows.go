package process

import (
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Group is a job object. Windows kills its members when the parent's handle closes.
type Group struct{ job windows.Handle }

// NewGroup returns an empty group. The caller must call Close.
func NewGroup() (*Group, error) {
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return nil, fmt.Errorf("create job object: %w", err)
	}
	_, err = windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation,
		uintptr(unsafe.Pointer(&jobLimits)), uint32(unsafe.Sizeof(jobLimits)))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure job object: %w", err), windows.CloseHandle(job))
	}
	return &Group{job: job}, nil
}

// jobLimits is global because its address is passed as a uintptr and must not move.
var jobLimits = windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION{
	BasicLimitInformation: windows.JOBOBJECT_BASIC_LIMIT_INFORMATION{LimitFlags: windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE},
}

func (group *Group) startMember(command *exec.Cmd) error {
	// A separate console process group keeps Ctrl-C from reaching the children.
	command.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP}
	if err := command.Start(); err != nil {
		return err
	}
	var assignErr error
	handleErr := command.Process.WithHandle(func(handle uintptr) {
		assignErr = windows.AssignProcessToJobObject(group.job, windows.Handle(handle))
	})
	if err := errors.Join(handleErr, assignErr); err != nil {
		return errors.Join(err, command.Process.Kill(), command.Wait())
	}
	return nil
}

// Close kills the remaining members.
func (group *Group) Close() { _ = windows.CloseHandle(group.job) }

func (process *Process) setStopped(isStopped bool) error {
	name := "NtResumeProcess"
	if isStopped {
		name = "NtSuspendProcess"
	}
	var status uintptr
	err := process.command.Process.WithHandle(func(handle uintptr) {
		status, _, _ = windows.NewLazySystemDLL("ntdll.dll").NewProc(name).Call(handle)
	})
	if status != 0 {
		return fmt.Errorf("%s: %w", name, windows.NTStatus(status))
	}
	return err
}

// GetOpenFileLimit returns the number of handles that Windows allows a process.
func GetOpenFileLimit() int { return 1 << 24 }
