package process

import "golang.org/x/sys/unix"

// SetWritesFail makes every write of the process to a regular file fail with
// EFBIG, or ends that fault. It lowers the soft file size limit to zero, which
// needs no privileges and no cooperation. Go programs ignore SIGXFSZ.
func (process *Process) SetWritesFail(fail bool) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if fail {
		limit.Cur = 0
	}
	return unix.Prlimit(process.PID(), unix.RLIMIT_FSIZE, &limit, nil)
}
