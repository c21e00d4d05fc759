module github.com/baltra/dasnet/experiments

go 1.26.0

require (
	github.com/baltra/dasnet v0.0.0
	github.com/consensys/gnark-crypto v0.21.0
)

require (
	github.com/bits-and-blooms/bitset v1.24.6 // indirect
	github.com/celestiaorg/nmt v0.24.6 // indirect
	github.com/gogo/protobuf v1.3.2 // indirect
	github.com/klauspost/cpuid/v2 v2.4.2 // indirect
	github.com/klauspost/reedsolomon v1.15.0 // indirect
	golang.org/x/sys v0.47.0 // indirect
)

replace github.com/baltra/dasnet => ../
