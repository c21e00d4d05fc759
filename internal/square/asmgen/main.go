// Command asmgen generates the amd64 kernels of the treehash and erasure packages.
// Run it with "go generate ./internal/...".
package main

import (
	"log"
	"os"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	generators := map[string]func(){
		"treehash": generateHashKernels, "erasure": generateFFTKernels,
	}
	generate, found := generators[os.Getenv("GOPACKAGE")]
	if !found {
		log.Fatalf("GOPACKAGE is %q, expected treehash or erasure", os.Getenv("GOPACKAGE"))
	}
	asm.ConstraintExpr("!purego")
	generate()
	asm.Generate()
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
