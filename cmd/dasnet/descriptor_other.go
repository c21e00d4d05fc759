//go:build !unix

package main

import "os"

// openDescriptor returns nil, because no path names a file descriptor on this platform.
func openDescriptor(string) (*os.File, error) { return nil, nil }
