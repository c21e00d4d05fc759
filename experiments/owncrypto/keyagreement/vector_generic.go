//go:build !amd64 || purego

package keyagreement

func listVectorKernels() []vectorKernels { return nil }
