//go:build !linux

package hugepage

// Advise has no effect: only Linux has transparent huge pages on request.
func Advise([]byte) {}
