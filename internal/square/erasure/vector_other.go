//go:build !amd64 || purego

package erasure

// listVectorKernels returns nil: this build has no vector kernel.
func listVectorKernels() []kernelSet { return nil }
