package storage

import (
	"fmt"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

// runLimitedWrite calls write, or fails at once if size exceeds the free capacity of account. That bounds
// memory while the disk stalls, since each write of shards holds its block's extended square.
func runLimitedWrite(account *budget.Account, size int, write func() error) error {
	if !account.TryAcquire(size) {
		return fmt.Errorf("disk is too slow: writes of size %d await fsync, the limit is %d", account.GetUsedSize()+size, account.GetLimit())
	}
	defer account.Release(size)
	return write()
}
