//go:build !purego

package fp2vector

import (
	"fmt"
	"math"
	"slices"
)

// maxFormWeight bounds the sum of |real| + |imaginary| over a Form's coefficients.
const maxFormWeight = 256

// Form is a linear combination of variables. Its coefficients are small
// Gaussian integers, with the imaginary unit standing for u.
type Form []term

type term struct {
	variable    int
	coefficient complex128
	isReal      bool // Of the variable.
}

// NewForm returns the Form whose value is that of variable.
func NewForm(variable int) Form { return Form{{variable, 1, false}} }

// NewRealForm is NewForm for a variable whose imaginary part is always 0. A product is cheaper if its second factor is real.
func NewRealForm(variable int) Form { return Form{{variable, 1, true}} }

func (f Form) isReal() bool {
	return !slices.ContainsFunc(f, func(t term) bool { return !t.isReal || imag(t.coefficient) != 0 })
}

// Add returns f + factor*other.
func (f Form) Add(factor complex128, other Form) Form {
	sum := slices.Clone(f)
	for _, t := range other {
		sum = append(sum, term{t.variable, factor * t.coefficient, t.isReal})
	}
	return sum
}

// Scale returns factor*f.
func (f Form) Scale(factor complex128) Form { return Form{}.Add(factor, f) }

// Products is the sum p[0]*p[1] + p[2]*p[3] + ... of 1 to 6 products of non-empty Forms.
type Products []Form

// Instruction replaces all variables of one register.
type Instruction struct {
	output int
	// factors[i] sums to element i of each lane's Products.
	factors [][]selection
	pairs   pairInstruction
}

// selection multiplies, for each lane, one lane of a register by a coefficient.
type selection = [4][LaneCount]int64

// Rows of a selection. Only lane 0 of registerOffsetRow is used.
const (
	realRow = iota
	imaginaryRow
	sourceLaneRow
	registerOffsetRow
)

// Compile returns the Instruction that assigns outputs to the variables from
// firstVariable, the start of a register, whose other variables become undefined.
// The outputs may read those variables. It panics if a limit is exceeded.
func Compile(firstVariable int, outputs ...Products) Instruction {
	instruction := Instruction{output: firstVariable / LaneCount, pairs: compilePairs(firstVariable, outputs)}
	for lane, products := range outputs {
		for index, form := range products {
			if index == len(instruction.factors) {
				instruction.factors = append(instruction.factors, nil)
			}
			instruction.factors[index] = addForm(instruction.factors[index], lane, form)
		}
	}
	return instruction
}

// addForm stores each term of form in a selection of its register in which lane is unused.
func addForm(selections []selection, lane int, form Form) []selection {
	weight := 0.0
	for _, t := range form {
		weight += math.Abs(real(t.coefficient)) + math.Abs(imag(t.coefficient))
		if weight > maxFormWeight || uint(t.variable) >= registerCount*LaneCount {
			panic(fmt.Sprintf("form %v exceeds weight %d or %d registers", form, maxFormWeight, registerCount))
		}
		offset := int64(t.variable / LaneCount * vectorSize)
		index := slices.IndexFunc(selections, func(s selection) bool {
			return s[registerOffsetRow][0] == offset && s[realRow][lane] == 0 && s[imaginaryRow][lane] == 0
		})
		if index < 0 {
			index, selections = len(selections), append(selections, selection{registerOffsetRow: {offset}})
		}
		s := &selections[index]
		s[realRow][lane], s[imaginaryRow][lane] = int64(real(t.coefficient)), int64(imag(t.coefficient))
		s[sourceLaneRow][lane] = int64(t.variable % LaneCount)
	}
	return selections
}
