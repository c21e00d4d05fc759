//go:build !linux

package blocklog

import "os"

// startWriteback has no equivalent outside Linux; the final fsync writes everything.
func startWriteback(*os.File, int, int) {}
