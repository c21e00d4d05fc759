package producer

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// ExtendData returns the square that the producer computes for data, whose header has version 1.
func (f *fixture) ExtendData(data []byte) *square.Square {
	extended, err := square.ExtendVersion1(data)
	if err != nil {
		panic(err)
	}
	return extended
}

// AddBlock stores data as a certified block with the header that the producer would sign.
func (f *fixture) AddBlock(height uint64, data []byte) header.Header {
	signed := f.AddUncertifiedSquare(height, f.ExtendData(data))
	f.CertifyHeader(signed)
	return signed
}
