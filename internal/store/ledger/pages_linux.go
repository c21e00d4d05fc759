package ledger

import (
	"syscall"

	bolt "go.etcd.io/bbolt"
)

// releasePages removes the pages that were read from the resident set, which
// would otherwise grow to the size of the file. The mapping stays valid.
func releasePages(tx *bolt.Tx) error {
	_, _, errno := syscall.Syscall(syscall.SYS_MADVISE, tx.DB().Info().Data, uintptr(tx.Size()), syscall.MADV_DONTNEED)
	if errno != 0 {
		return errno
	}
	return nil
}
