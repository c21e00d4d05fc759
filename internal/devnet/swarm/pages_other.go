//go:build !unix

package swarm

func mapMemory(size int) ([]byte, error) { return make([]byte, size), nil }
