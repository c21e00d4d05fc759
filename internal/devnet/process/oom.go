package process

import (
	"os"
	"regexp"
	"strconv"
)

var oomKillPattern = regexp.MustCompile(`(?m)^oom_kill (\d{1,9})$`)

// WasOOMKilled waits for the process to exit. It reports whether a signal ended the
// process and the kernel's count of out-of-memory kills has risen since its start.
func (process *Process) WasOOMKilled() bool {
	return !process.Wait().Exited() && readOOMKillCount() > process.initialOOMKillCount
}

// readOOMKillCount returns the number of processes that Linux has killed for lack
// of memory, in the machine or in any cgroup. It returns 0 on other platforms.
func readOOMKillCount() int {
	vmstat, _ := os.ReadFile("/proc/vmstat")
	return parseOOMKillCount(vmstat)
}

func parseOOMKillCount(vmstat []byte) int {
	match := oomKillPattern.FindSubmatch(vmstat)
	if match == nil {
		return 0
	}
	count, _ := strconv.Atoi(string(match[1])) // The pattern admits only a valid int.
	return count
}
