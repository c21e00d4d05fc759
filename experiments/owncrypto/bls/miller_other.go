//go:build !amd64 || purego

package bls

import curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

func (e *equation) runMillerLoop(base *curve.GT) curve.GT { return e.runScalarMillerLoop(base) }
