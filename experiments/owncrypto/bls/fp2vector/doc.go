// Package fp2vector evaluates sums of products in Fp2 = Fp[u]/(u^2+1) of
// BLS12-381 with AVX-512 IFMA or AVX2. It exists only on amd64, and is for
// public values: it does not run in constant time.
package fp2vector

//go:generate go run -C ../../asmgen . -pkg fp2vector -out ../bls/fp2vector/kernels_amd64.s -stubs ../bls/fp2vector/kernels_amd64.go
