//go:build !purego

package fp2vector

import (
	"encoding/binary"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"golang.org/x/sys/cpu"
)

const (
	// LaneCount is the number of variables in a register. Variable v is lane
	// v%LaneCount of register v/LaneCount.
	LaneCount = 8

	registerCount   = 8
	maxProductCount = 6
	limbCount       = 8
	limbBits        = 52
	limbMask        = 1<<limbBits - 1
	vectorSize      = 2 * limbCount * LaneCount * 8
)

// Machine holds the variables of a computation, which start at 0.
type Machine interface {
	// Set assigns value to variable.
	Set(variable int, value Element)
	// Get returns the value of variable.
	Get(variable int) curve.E2
	// Run executes instructions in order.
	Run(instructions []Instruction)
}

// NewMachines returns one Machine of each kind that the processor supports, fastest first.
func NewMachines() (machines []Machine) {
	if cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ {
		machines = append(machines, new(laneMachine))
	}
	if cpu.X86.HasAVX2 {
		machines = append(machines, new(pairMachine))
	}
	return machines
}

// vector is indexed by part (real, imaginary), limb and lane.
type vector = [2][limbCount][LaneCount]uint64

// kernelConstants has the layout that the generated kernels expect.
type kernelConstants struct {
	modulus, bias   [limbCount]uint64
	negativeInverse uint64 // -1/p modulo 2^52.
	limbMask        uint64
}

var constants = func() kernelConstants {
	c := kernelConstants{limbMask: limbMask}
	c.modulus = splitLimbs(new(fp.Element).SetInt64(-1))
	c.modulus[0]++
	for index, limb := range c.modulus {
		c.bias[index] = limb * 4 * maxFormWeight
	}
	c.negativeInverse = -new(big.Int).ModInverse(fp.Modulus(), big.NewInt(1<<limbBits)).Uint64() & limbMask
	return c
}()

var (
	montgomeryFactor        = new(fp.Element).Exp(fp.NewElement(2), big.NewInt(limbCount*limbBits))
	montgomeryFactorInverse = new(fp.Element).Inverse(montgomeryFactor)
)

// integerBytes is a big-endian integer with room for an 8-byte access to each limb.
type integerBytes [fp.Bytes + 8]byte

// locateLimb returns the 8 bytes that contain a limb, and the limb's bit offset in them.
func (b *integerBytes) locateLimb(index int) (word []byte, shift int) {
	return b[fp.Bytes-index*limbBits/8:], index * limbBits % 8
}

func splitLimbs(value *fp.Element) (limbs [limbCount]uint64) {
	var encoded integerBytes
	fp.BigEndian.PutElement((*[fp.Bytes]byte)(encoded[8:]), *value)
	for index := range limbs {
		word, shift := encoded.locateLimb(index)
		limbs[index] = binary.BigEndian.Uint64(word) >> shift & limbMask
	}
	return limbs
}

// Element is an element of Fp2 in the representations of both kinds of Machine.
type Element struct {
	lane [2][limbCount]uint64
	slot slot
}

// NewElement converts value.
func NewElement(value curve.E2) Element {
	value.MulByElement(&value, montgomeryFactor)
	lane := [2][limbCount]uint64{splitLimbs(&value.A0), splitLimbs(&value.A1)}
	return Element{lane, newSlot(&lane)}
}

// laneMachine computes all outputs of an Instruction at once with AVX-512 IFMA.
// An element x of Fp is an integer congruent to x*2^416, in 8 limbs of 52 bits.
// The 35 spare bits replace all conditional subtractions:
//
//   - A register holds integers in [0, 4p).
//   - The coefficients of a Form sum to at most 256 in absolute value, so its
//     value plus a bias of 1024p lies in [0, 2048p), below 2^392.
//   - An output sums at most 12 integer products, below 2^788 in absolute value.
//     Its Montgomery reduction lies in (-2^372, p + 2^372), and adding p gives
//     an integer in [0, 4p).
type laneMachine struct {
	registers [registerCount]vector
	factors   [2 * maxProductCount]vector
}

func (m *laneMachine) Set(variable int, value Element) {
	for part, limbs := range &value.lane {
		for index, limb := range limbs {
			m.registers[variable/LaneCount][part][index][variable%LaneCount] = limb
		}
	}
}

func (m *laneMachine) Get(variable int) (value curve.E2) {
	for part, coordinate := range []*fp.Element{&value.A0, &value.A1} {
		var encoded integerBytes
		for index := range limbCount {
			word, shift := encoded.locateLimb(index)
			limb := m.registers[variable/LaneCount][part][index][variable%LaneCount]
			binary.BigEndian.PutUint64(word, binary.BigEndian.Uint64(word)|limb<<shift)
		}
		coordinate.SetBytes(encoded[:])
	}
	return *value.MulByElement(&value, montgomeryFactorInverse)
}

func (m *laneMachine) Run(instructions []Instruction) {
	for _, instruction := range instructions {
		for index, selections := range instruction.factors {
			combineLanes(&m.factors[index], &m.registers[0], &selections[0], len(selections), &constants.modulus[0])
		}
		sumProducts(&m.registers[instruction.output], &m.factors[0], len(instruction.factors)/2, &constants.modulus[0])
	}
}
