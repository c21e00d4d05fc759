package light

import "runtime"

// growStack grows a new goroutine's stack to the 16 KiB that a step needs, while it has few frames to copy.
// The runtime would otherwise double it three times, deep inside the step. isFrameUsed is always false,
// and keeps the compiler from removing the frame. See journal/light-node-cost.md.
//
//go:noinline
func growStack(isFrameUsed bool) {
	if isFrameUsed {
		var frame [10 << 10]byte
		runtime.KeepAlive(&frame)
	}
}
