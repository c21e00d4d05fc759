package runner

import "golang.org/x/sys/unix"

// listDiskLabels returns the qualifications that directory's file system puts on a run's figures.
func listDiskLabels(directory string) []string {
	var status unix.Statfs_t
	if unix.Statfs(directory, &status) == nil && status.Type == unix.TMPFS_MAGIC {
		return []string{"memory-backed disk"}
	}
	return nil
}
