package service

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a thread's sleep. With the default of 50 µs, the runtime's monitor thread
// interrupts a busy core thousands of times per second. See journal/wake-ups-and-acknowledgements.md.
const timerSlack = time.Millisecond

// setTimerSlack applies timerSlack to all threads of the process, and reports whether it could. A build with cgo cannot.
func setTimerSlack() (isSet bool) {
	_, _, errorNumber := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	return errorNumber == 0
}
