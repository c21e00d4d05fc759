//go:build !linux

package process

import "errors"

// ReadUsage needs the /proc file system of Linux.
func (process *Process) ReadUsage() (Usage, error) { return Usage{}, errors.ErrUnsupported }
