//go:build !purego

package bls

import (
	"slices"
	"sync"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/baltra/dasnet/experiments/owncrypto/bls/fp2vector"
)

// The first variable of each register of the vectorized Miller loop. An element
// of Fp12 is its coefficients of w^0 to w^5, where w^6 = 1+u.
const (
	productRegister  = iota * fp2vector.LaneCount // The running product in Fp12.
	baseRegister                                  // The base in Fp12.
	constantRegister                              // 1, then x and y of the key, of the message, and -x and y of the signature.
	pointRegister                                 // x, z and two summands of y of the key's multiple, then the x, y and constant terms of its line.
	lineRegister                                  // R0 and R1 of the generator's line.
	firstTemporaryRegister
	secondTemporaryRegister
)

const nonResidue = 1 + 1i

type products = fp2vector.Products

var (
	hasMachine  = len(fp2vector.NewMachines()) > 0
	machinePool = sync.Pool{New: func() any { return fp2vector.NewMachines()[0] }}
)

// millerStep is one doubling or addition step.
type millerStep struct {
	generatorLine [2]fp2vector.Element
	instructions  []fp2vector.Instruction
}

// runMillerLoop returns the result of runScalarMillerLoop up to a factor in Fp, which the pairing ignores.
func (e *equation) runMillerLoop(base *curve.GT) curve.GT {
	if !hasMachine {
		return e.runScalarMillerLoop(base)
	}
	machine := machinePool.Get().(fp2vector.Machine)
	defer machinePool.Put(machine)
	return e.runVectorMillerLoop(machine, base)
}

func (e *equation) runVectorMillerLoop(machine fp2vector.Machine, base *curve.GT) (product curve.GT) {
	setVariables := func(first int, values ...curve.E2) {
		for offset, value := range values {
			machine.Set(first+offset, fp2vector.NewElement(value))
		}
	}
	one, signature := curve.E2{A0: fp.One()}, &e.signature
	setVariables(constantRegister, one, e.key.X, e.key.Y, curve.E2{A0: e.message.X}, curve.E2{A0: e.message.Y},
		curve.E2{A0: *new(fp.Element).Neg(&signature.X)}, curve.E2{A0: signature.Y})
	setVariables(pointRegister, e.key.X, one, e.key.Y, curve.E2{})
	for degree, coefficient := range listPowerCoefficients(base) {
		element := fp2vector.NewElement(*coefficient)
		machine.Set(productRegister+degree, element)
		machine.Set(baseRegister+degree, element)
	}
	for _, step := range getMillerSteps() {
		machine.Set(lineRegister, step.generatorLine[0])
		machine.Set(lineRegister+1, step.generatorLine[1])
		machine.Run(step.instructions)
	}
	for degree, coefficient := range listPowerCoefficients(&product) {
		*coefficient = machine.Get(productRegister + degree)
	}
	return product
}

func listPowerCoefficients(value *curve.GT) [6]*curve.E2 {
	return [...]*curve.E2{&value.C0.B0, &value.C1.B0, &value.C0.B1, &value.C1.B1, &value.C0.B2, &value.C1.B2}
}

var getMillerSteps = sync.OnceValue(func() (steps []*millerStep) {
	generatorLine := compileMultiplication([]fp2vector.Form{
		0: listForms(lineRegister)[1], 2: listForms(firstTemporaryRegister)[0], 3: listConstantForms()[6],
	})
	programs := [2][]fp2vector.Instruction{
		slices.Concat([]fp2vector.Instruction{compileSquaring()}, compileDoubling(), []fp2vector.Instruction{generatorLine}),
		append(compileAddition(), generatorLine, compileMultiplication(listForms(baseRegister)[:6])),
	}
	for bit := 62; bit >= 0; bit-- {
		for kind := range 1 + loopCount>>bit&1 {
			line := getGeneratorLines()[kind][bit]
			steps = append(steps, &millerStep{[2]fp2vector.Element{fp2vector.NewElement(line.R0), fp2vector.NewElement(line.R1)}, programs[kind]})
		}
	}
	return steps
})

func listForms(register int) (forms []fp2vector.Form) {
	for lane := range fp2vector.LaneCount {
		forms = append(forms, fp2vector.NewForm(register+lane))
	}
	return forms
}

// listConstantForms marks every constant but the key's coordinates as real.
func listConstantForms() []fp2vector.Form {
	forms := listForms(constantRegister)
	for _, lane := range []int{0, 3, 4, 5, 6} {
		forms[lane] = fp2vector.NewRealForm(constantRegister + lane)
	}
	return forms
}

func getPointForms() (x, y, z fp2vector.Form) {
	point := listForms(pointRegister)
	return point[0], point[2].Add(1, point[3]), point[1]
}

// polynomialProduct holds the coefficients of a product in Fp12.
type polynomialProduct [6]products

// addTerm adds left * right * w^degree.
func (p *polynomialProduct) addTerm(left, right fp2vector.Form, degree int) {
	if degree >= len(p) {
		left, degree = left.Scale(nonResidue), degree-len(p)
	}
	p[degree] = append(p[degree], left, right)
}

// compileMultiplication multiplies the product by factor, whose nil coefficients are 0.
func compileMultiplication(factor []fp2vector.Form) fp2vector.Instruction {
	var result polynomialProduct
	for leftDegree, left := range listForms(productRegister)[:6] {
		for rightDegree, right := range factor {
			if right != nil {
				result.addTerm(left, right, leftDegree+rightDegree)
			}
		}
	}
	return fp2vector.Compile(productRegister, result[:]...)
}

func compileSquaring() fp2vector.Instruction {
	var result polynomialProduct
	coefficients := listForms(productRegister)[:6]
	for leftDegree, left := range coefficients {
		result.addTerm(left, left, 2*leftDegree)
		for rightDegree, right := range coefficients[:leftDegree] {
			result.addTerm(left, right.Scale(2), leftDegree+rightDegree)
		}
	}
	return fp2vector.Compile(productRegister, result[:]...)
}

// compileFirstTemporaries evaluates the x term of the generator's line in lane 0, and
// outputs in the other lanes, whose forms it returns.
func compileFirstTemporaries(outputs ...products) (fp2vector.Instruction, []fp2vector.Form) {
	outputs = append([]products{{listForms(lineRegister)[0], listConstantForms()[5]}}, outputs...)
	return fp2vector.Compile(firstTemporaryRegister, outputs...), listForms(firstTemporaryRegister)[1:]
}

func compileKeyLine(constant fp2vector.Form) fp2vector.Instruction {
	point := listForms(pointRegister)
	return compileMultiplication([]fp2vector.Form{0: constant, 2: point[4], 3: point[5]})
}

// compileDoubling follows the formulas of projectivePoint.double.
func compileDoubling() []fp2vector.Instruction {
	x, y, z := getPointForms()
	message := listConstantForms()[3:]
	first, t := compileFirstTemporaries(products{x, x}, products{y, y}, products{z, z}, products{x, y}, products{y, z})
	xx, yy, e, xy, yz := t[0], t[1], t[2].Scale(3*4*nonResidue), t[3], t[4]
	return []fp2vector.Instruction{first, fp2vector.Compile(pointRegister,
		products{xy, yy.Add(-3, e).Scale(2)}, products{yy, yz.Scale(8)},
		products{yy.Add(3, e), yy.Add(3, e)}, products{e.Scale(-3), e.Scale(4)},
		products{xx.Scale(3), message[0]}, products{yz.Scale(-2), message[1]}), compileKeyLine(e.Add(-1, yy))}
}

// compileAddition follows the formulas of projectivePoint.add.
func compileAddition() []fp2vector.Instruction {
	x, y, z := getPointForms()
	key, message := listConstantForms()[1:], listConstantForms()[3:]
	first, t := compileFirstTemporaries(products{key[1], z}, products{key[0], z})
	u, v := y.Add(-1, t[0]), x.Add(-1, t[1])
	t = listForms(secondTemporaryRegister)
	second := fp2vector.Compile(secondTemporaryRegister, products{u, u}, products{v, v})
	third := fp2vector.Compile(secondTemporaryRegister, products{t[0], z}, products{t[1], x}, products{t[1], v})
	uuz, vvx, vvv := t[0], t[1], t[2]
	h := vvv.Add(1, uuz).Add(-2, vvx)
	return []fp2vector.Instruction{first, second, third, fp2vector.Compile(pointRegister,
		products{v, h}, products{vvv, z},
		products{u, vvx.Add(-1, h)}, products{vvv.Scale(-1), y},
		products{u.Scale(-1), message[0]}, products{v, message[1]}, products{u, key[0], v.Scale(-1), key[1]}),
		compileKeyLine(listForms(pointRegister)[6])}
}
