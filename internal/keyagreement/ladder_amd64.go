//go:build !purego

package keyagreement

import "golang.org/x/sys/cpu"

// listVectorLadders returns the kernels that the processor supports, fastest first.
func listVectorLadders() (ladders []vectorLadder) {
	if cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ {
		ladders = append(ladders, vectorLadder{laneCount: 8, limbCount: 5, isFasterThanTables: true, runStep: stepLadderIFMA})
	}
	if cpu.X86.HasAVX2 {
		ladders = append(ladders, vectorLadder{laneCount: 4, limbCount: 10, runStep: stepLadderAVX2})
	}
	return ladders
}
