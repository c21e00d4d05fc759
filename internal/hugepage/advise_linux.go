package hugepage

import "golang.org/x/sys/unix"

const pageSize = 2 << 20

// Advise requests huge pages for buffer, which the Go allocator aligns to a page at this size. A failure only costs speed.
func Advise(buffer []byte) {
	if len(buffer) >= 2*pageSize {
		_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE)
	}
}

// Populate is Advise, and also maps the pages of a large buffer. Such
// an allocation starts a garbage collection, which spins while a goroutine is in
// a page fault, but not while it is in a system call.
func Populate(buffer []byte) {
	Advise(buffer)
	if len(buffer) >= 2*pageSize {
		_ = unix.Madvise(buffer, unix.MADV_POPULATE_WRITE)
	}
}
