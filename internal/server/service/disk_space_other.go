//go:build !(linux || darwin || freebsd || windows)

package service

import "errors"

func getDiskSpace(string) (sizeBytes, availableBytes uint64, err error) {
	return 0, 0, errors.ErrUnsupported
}
