package process

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// serverTimerSlack equals TimerSlackNSec in deploy/systemd/dasnet@.service.
const serverTimerSlack = time.Millisecond

// UseServerTimerSlack gives the timer slack of a deployed server to the processes that
// the calling goroutine starts until it calls restore. A process also works without it.
func UseServerTimerSlack() (restore func()) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(serverTimerSlack.Nanoseconds()), 0, 0, 0)
	return func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // 0 selects the thread's initial value.
		runtime.UnlockOSThread()
	}
}
