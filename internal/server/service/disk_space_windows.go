package service

import "golang.org/x/sys/windows"

func getDiskSpace(directory string) (sizeBytes, availableBytes uint64, err error) {
	path, err := windows.UTF16PtrFromString(directory)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(path, &availableBytes, &sizeBytes, nil)
	}
	return sizeBytes, availableBytes, err
}
