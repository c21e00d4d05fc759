//go:build !purego

package keyagreement

import "golang.org/x/sys/cpu"

// listVectorKernels returns the kernels that the processor supports, fastest first.
func listVectorKernels() (supported []vectorKernels) {
	if cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ {
		supported = append(supported, vectorKernels{laneCount: 8, limbCount: 5, stepLadder: stepLadderIFMA, stepComb: stepCombIFMA, selectEntry: selectLaneEntry})
	}
	if cpu.X86.HasAVX2 {
		supported = append(supported, vectorKernels{laneCount: 4, limbCount: 10, stepLadder: stepLadderAVX2, stepComb: stepCombAVX2, selectEntry: selectLaneEntry})
	}
	return supported
}
