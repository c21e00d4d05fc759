module github.com/baltra/dasnet/experiments

go 1.26.0

require github.com/baltra/dasnet v0.0.0

require (
	github.com/celestiaorg/nmt v0.24.6 // indirect
	github.com/gogo/protobuf v1.3.2 // indirect
)

replace github.com/baltra/dasnet => ../
