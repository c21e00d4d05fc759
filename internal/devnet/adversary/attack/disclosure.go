package attack

import (
	"math"
	"sort"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

// ComputeAnsweredShare returns the share of the circuits that exits answer, so that
// the light nodes retain Options.Disclosure times the cells that would rebuild the block.
func (a Attack) ComputeAnsweredShare(geometry square.Geometry) float64 {
	const stepCount = 10_000
	cellsPerNode := float64(a.Disclosure) * float64(a.countRebuildingDraws(geometry)) /
		float64(a.timeline.Network.LightCount)
	step := sort.Search(stepCount, func(step int) bool {
		return computeMeanRetainedCount(float64(step)/stepCount) >= cellsPerNode
	})
	return float64(step) / stepCount
}

// computeMeanRetainedCount returns the mean number of cells that a
// node retains if each of its circuits is answered with probability share.
func computeMeanRetainedCount(share float64) (mean float64) {
	combinationCount := 1.0
	for answered := 1.0; answered <= onion.ClassCount; answered++ {
		combinationCount *= (onion.ClassCount - answered + 1) / answered
		probability := combinationCount * math.Pow(share, answered) * math.Pow(1-share, onion.ClassCount-answered)
		mean += probability * min(answered*onion.ShardsPerClass, retained.MaxCellCount)
	}
	return mean
}

// countRebuildingDraws draws uniform cells until repairing rows and columns completes the square.
func (a Attack) countRebuildingDraws(geometry square.Geometry) (drawCount int) {
	random, width := a.newRandom(), geometry.Width()
	isKnown, knownCount := make([]bool, width*width), 0
	rowCounts, columnCounts := make([]int, width), make([]int, width)
	var addCell func(rowIndex, column int)
	addCell = func(rowIndex, column int) {
		if isKnown[rowIndex*width+column] {
			return
		}
		isKnown[rowIndex*width+column] = true
		knownCount++
		rowCounts[rowIndex]++
		columnCounts[column]++
		canRepairRow, canRepairColumn := rowCounts[rowIndex] == geometry.K, columnCounts[column] == geometry.K
		for index := 0; canRepairRow && index < width; index++ {
			addCell(rowIndex, index)
		}
		for index := 0; canRepairColumn && index < width; index++ {
			addCell(index, column)
		}
	}
	for ; knownCount < len(isKnown); drawCount++ {
		addCell(random.IntN(width), random.IntN(width))
	}
	return drawCount
}
