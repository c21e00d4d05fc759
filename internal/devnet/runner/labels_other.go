//go:build !linux

package runner

// listDiskLabels returns no label, because only Linux commonly keeps directories in memory.
func listDiskLabels(string) []string { return nil }
