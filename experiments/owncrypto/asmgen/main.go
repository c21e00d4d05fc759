// Command asmgen generates the amd64 kernels of the fp2vector
// and keyagreement packages. Run it with "go generate ./owncrypto/...".
package main

import (
	"log"
	"os"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	generators := map[string]func(){
		"fp2vector": generateFp2Kernels, "keyagreement": generateX25519Kernels,
	}
	generate, found := generators[os.Getenv("GOPACKAGE")]
	if !found {
		log.Fatalf("GOPACKAGE is %q, expected fp2vector or keyagreement", os.Getenv("GOPACKAGE"))
	}
	asm.ConstraintExpr("!purego")
	generate()
	asm.Generate()
}

// vectorSize is the size in bytes of an AVX-512 register.
const vectorSize = 64

func getVectorRegister(index int, spec reg.Spec) reg.Register {
	return reg.Vector.Lookup(reg.Index(index), spec)
}

// loadParameter loads a pointer or integer parameter into a new register.
func loadParameter(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }

// beginFunction starts a function that does not retain its pointer arguments.
func beginFunction(name, signature string, documentation ...string) {
	asm.TEXT(name, 0, signature)
	asm.Pragma("noescape")
	asm.Doc(documentation...)
}

func endFunction() {
	asm.VZEROUPPER()
	asm.RET()
}
