package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"gonum.org/v1/plot/plotter"
)

const reportVersion = 1

// run holds the plotted fields of a report; docs/checking.md describes them.
type run struct {
	label string

	Version int `json:"version"`
	Run     struct {
		LightCount int `json:"light_count"`
	} `json:"run"`
	Blocks []struct {
		Honest     bool     `json:"honest"`
		LightNodes int      `json:"light_nodes"`
		VerdictP99 *float64 `json:"verdict_p99_ms"`
	} `json:"blocks"`
	WorstBlockP99 *float64 `json:"worst_block_p99_ms"`
	Throughput    *struct {
		VerdictsPerSecond float64  `json:"verdicts_per_second"`
		P99               *float64 `json:"p99_ms"`
	} `json:"throughput"`
}

// loadRun reads the report that argument names as LABEL=FILE.
func loadRun(argument string) (run, error) {
	label, path, found := strings.Cut(argument, "=")
	if !found {
		return run{}, fmt.Errorf("argument %q has no label; %w", argument, errUsage)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return run{}, err
	}
	loaded := run{label: label}
	if err := json.Unmarshal(content, &loaded); err != nil {
		return run{}, fmt.Errorf("report %s: %w", path, err)
	}
	if loaded.Version != reportVersion || loaded.Throughput == nil {
		return run{}, fmt.Errorf("%s is not a report of version %d with the field throughput; "+
			"write one with dasnet check DIR --report FILE", path, reportVersion)
	}
	return loaded, nil
}

// toSeconds converts a report's latency, in which null is infinite.
func toSeconds(milliseconds *float64) float64 {
	if milliseconds == nil {
		return math.Inf(1)
	}
	return *milliseconds / 1000
}

func buildBlockPanels(runs []run) []panel {
	latency := panel{xLabel: "Block", yLabel: "p99 (s)"}
	for _, run := range runs {
		line := series{label: run.label}
		for index, block := range run.Blocks {
			if block.Honest && block.LightNodes > 0 {
				line.points = append(line.points, plotter.XY{X: float64(index + 1), Y: toSeconds(block.VerdictP99)})
			}
		}
		latency.lines = append(latency.lines, line)
	}
	return []panel{latency}
}

func buildCapacityPanels(runs []run) []panel {
	const xLabel = "Offered light nodes"
	throughput := panel{xLabel: xLabel, yLabel: "Verdicts per second"}
	deliveredLatency := panel{xLabel: xLabel, yLabel: "Delivered p99 (s)"}
	worstLatency := panel{xLabel: xLabel, yLabel: "Worst block's p99 (s)"}
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(a.Run.LightCount, b.Run.LightCount) })
	for _, run := range runs {
		lightCount := float64(run.Run.LightCount)
		throughput.addPoint(run.label, lightCount, run.Throughput.VerdictsPerSecond)
		deliveredLatency.addPoint(run.label, lightCount, toSeconds(run.Throughput.P99))
		worstLatency.addPoint(run.label, lightCount, toSeconds(run.WorstBlockP99))
	}
	return []panel{throughput, deliveredLatency, worstLatency}
}
