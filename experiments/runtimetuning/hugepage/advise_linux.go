package hugepage

import "golang.org/x/sys/unix"

const pageSize = 2 << 20

// Advise requests huge pages for buffer, which the Go allocator aligns to a page at this size. A failure only costs speed.
func Advise(buffer []byte) {
	if len(buffer) >= 2*pageSize {
		_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE)
	}
}
