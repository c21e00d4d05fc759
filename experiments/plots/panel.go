package main

import (
	"cmp"
	"io"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const (
	fontStyle = "font-family:Liberation Serif"

	panelWidth  = 18 * vg.Centimeter
	panelHeight = 8 * vg.Centimeter
	padding     = 4 * vg.Millimeter
	// These are multiples of a panel's largest finite value: where infinite
	// values are drawn, and the space above them for each line of the legend.
	infinityLevel    = 1.5
	legendLineHeight = 0.15
)

// series is one line. A Y value may be +Inf.
type series struct {
	label  string
	points plotter.XYs
}

// panel is one pair of axes.
type panel struct {
	xLabel, yLabel string
	lines          []series
}

// addPoint extends the line that has label, or starts it.
func (p *panel) addPoint(label string, x, y float64) {
	index := slices.IndexFunc(p.lines, func(line series) bool { return line.label == label })
	if index < 0 {
		index = len(p.lines)
		p.lines = append(p.lines, series{label: label})
	}
	p.lines[index].points = append(p.lines[index].points, plotter.XY{X: x, Y: y})
}

func (p *panel) measureValues() (maxFinite float64, hasInfinity bool) {
	for _, line := range p.lines {
		for _, point := range line.points {
			if math.IsInf(point.Y, 1) {
				hasInfinity = true
			} else {
				maxFinite = max(maxFinite, point.Y)
			}
		}
	}
	return cmp.Or(maxFinite, 1), hasInfinity
}

// buildPlot draws infinite values at a tick of their own, so that a missed verdict stays visible.
func (p *panel) buildPlot() (*plot.Plot, error) {
	maxFinite, hasInfinity := p.measureValues()
	infinityY := infinityLevel * maxFinite
	ticks := plot.DefaultTicks{}.Ticks(0, maxFinite)
	if hasInfinity {
		ticks = append(ticks, plot.Tick{Value: infinityY, Label: "infinite"})
	}
	result := plot.New()
	result.X.Label.Text, result.Y.Label.Text = p.xLabel, p.yLabel
	result.Y.Min, result.Y.Max = 0, infinityY+legendLineHeight*maxFinite*float64(len(p.lines))
	result.Y.Tick.Marker = plot.ConstantTicks(ticks)
	result.Legend.Top = true
	result.Legend.Padding = vg.Millimeter
	result.Add(plotter.NewGrid())
	var labelsAndPoints []any
	for _, line := range p.lines {
		points := slices.Clone(line.points)
		for index := range points {
			points[index].Y = min(points[index].Y, infinityY)
		}
		labelsAndPoints = append(labelsAndPoints, line.label, points)
	}
	return result, plotutil.AddLinePoints(result, labelsAndPoints...)
}

// writeSVG stacks panels in one image.
func writeSVG(output io.Writer, panels []panel) error {
	var rows [][]*plot.Plot
	for _, panel := range panels {
		built, err := panel.buildPlot()
		if err != nil {
			return err
		}
		rows = append(rows, []*plot.Plot{built})
	}
	image := vgsvg.New(panelWidth, panelHeight*vg.Length(len(rows)))
	canvas := draw.New(image)
	canvas.SetColor(rows[0][0].BackgroundColor)
	canvas.Fill(canvas.Path())
	tiles := draw.Tiles{
		Rows: len(rows), Cols: 1,
		PadY: padding, PadTop: padding, PadBottom: padding, PadLeft: padding, PadRight: padding,
	}
	for index, row := range plot.Align(rows, tiles, canvas) {
		rows[index][0].Draw(row[0])
	}
	var content strings.Builder
	if _, err := image.WriteTo(&content); err != nil {
		return err
	}
	// Few browsers have the library's font. Times has the same metrics.
	_, err := io.WriteString(output, strings.ReplaceAll(content.String(), fontStyle, fontStyle+",Times,serif"))
	return err
}
