//go:build !linux

package process

import (
	"errors"
	"fmt"
)

// SetWritesFail needs prlimit, which only Linux has.
func (process *Process) SetWritesFail(bool) error {
	return fmt.Errorf("failing disk writes requires Linux: %w", errors.ErrUnsupported)
}
