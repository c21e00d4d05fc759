//go:build !linux

package buffer

// adviseHugePages has no effect: only Linux has transparent huge pages on request.
func adviseHugePages([]byte) {}
