// Package fp2vector evaluates sums of products in Fp2 = Fp[u]/(u^2+1) of
// BLS12-381, eight at a time, with AVX-512 IFMA. It exists only on amd64, and is
// for public values: it does not run in constant time.
//
// An element x of Fp is an integer congruent to x*2^416, in 8 limbs of 52 bits.
// The 35 spare bits replace all conditional subtractions:
//
//   - A register holds integers in [0, 4p).
//   - The coefficients of a Form sum to at most 256 in absolute value, so its
//     value plus a bias of 1024p lies in [0, 2048p), below 2^392.
//   - An output sums at most 12 integer products, below 2^788 in absolute value.
//     Its Montgomery reduction lies in (-2^372, p + 2^372), and adding p gives
//     an integer in [0, 4p).
package fp2vector

//go:generate go run -C ../../asmgen . -pkg fp2vector -out ../bls/fp2vector/kernels_amd64.s -stubs ../bls/fp2vector/kernels_amd64.go
