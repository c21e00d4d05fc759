//go:build !amd64 || purego

package treehash

// hashVectors returns 0: this build has no vector kernel.
func (*batch) hashVectors([]Hash) int { return 0 }
