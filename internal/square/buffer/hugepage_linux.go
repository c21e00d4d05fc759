package buffer

import "golang.org/x/sys/unix"

const hugePageSize = 2 << 20

// adviseHugePages requests transparent huge pages for buffer, which the Go
// allocator aligns to a page at this size. A failure only costs speed.
func adviseHugePages(buffer []byte) {
	if len(buffer) >= 2*hugePageSize {
		_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE)
	}
}
