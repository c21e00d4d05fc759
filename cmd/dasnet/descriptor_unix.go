//go:build unix

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
)

// descriptorDirectoryPattern matches the directories that list this process's file descriptors, without symbolic links.
var descriptorDirectoryPattern = regexp.MustCompile(`^/(dev|proc/` + strconv.Itoa(os.Getpid()) + `(/task/[0-9]+)?)/fd$`)

// openDescriptor returns a duplicate of the file descriptor that path names, as /dev/stdout and /dev/fd/3 do, or
// else nil. Unlike a file that is opened by its path, the duplicate shares the offset and the append mode.
func openDescriptor(path string) (*os.File, error) {
	const maxLinkCount = 40
	for range maxLinkCount {
		directory, _ := filepath.EvalSymlinks(filepath.Dir(path))
		if descriptor, err := strconv.Atoi(filepath.Base(path)); err == nil && descriptorDirectoryPattern.MatchString(directory) {
			duplicate, err := syscall.Dup(descriptor)
			if err != nil {
				return nil, &os.PathError{Op: "dup", Path: path, Err: err}
			}
			return os.NewFile(uintptr(duplicate), path), nil
		}
		target, _ := os.Readlink(path)
		switch {
		case target == "":
			return nil, nil
		case filepath.IsAbs(target):
			path = target
		default:
			path = filepath.Join(directory, target)
		}
	}
	return nil, nil
}
