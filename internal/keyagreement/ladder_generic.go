//go:build !amd64 || purego

package keyagreement

func listVectorLadders() []vectorLadder { return nil }
