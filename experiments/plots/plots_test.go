package main

import (
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/checker"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// writeReport writes the report of two honest blocks, the second of which reaches only 60 nodes.
func writeReport(t *testing.T, lightCount int) string {
	builder := historytest.NewBuilder(lightCount)
	builder.SubmitHonest(builder.Lights...)
	builder.SubmitHonest(builder.Lights[:60]...)
	builder.Submit("withhold", history.ExpectUnknown)
	path := filepath.Join(t.TempDir(), "report.json")
	if err := checker.Check(builder.Load(t)).WriteFiles(report.Paths{JSON: path}); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPanelsHoldTheFiguresOfTheReports(t *testing.T) {
	var runs []run
	for _, lightCount := range []int{180, 60} {
		loaded, err := loadRun("new=" + writeReport(t, lightCount))
		if err != nil {
			t.Fatal(err)
		}
		runs = append(runs, loaded)
	}
	panels := slices.Concat(buildBlockPanels(runs), buildCapacityPanels(runs))
	for index, expected := range []string{
		"[{new [{1 0.5} {2 +Inf}]} {new [{1 0.5} {2 0.5}]}]",
		"[{new [{60 1} {180 2}]}]",
		"[{new [{60 0.5} {180 0.5}]}]",
		"[{new [{60 0.5} {180 +Inf}]}]",
	} {
		if actual := fmt.Sprint(panels[index].lines); actual != expected {
			t.Errorf("%s has the lines %s, expected %s", panels[index].yLabel, actual, expected)
		}
	}
}

func TestImageShowsInfiniteValuesAndKeepsLabelsAsText(t *testing.T) {
	const label = "<b>old & new"
	for _, figure := range []string{"blocks", "capacity"} {
		var output strings.Builder
		if err := writeFigure(&output, []string{figure, label + "=" + writeReport(t, 180)}); err != nil {
			t.Fatal(err)
		}
		var image struct {
			Texts []string `xml:"g>text"`
		}
		err := xml.Unmarshal([]byte(output.String()), &image)
		if err != nil || !slices.Contains(image.Texts, label) || !slices.Contains(image.Texts, "infinite") {
			t.Errorf("figure %s has the texts %q, error %v", figure, image.Texts, err)
		}
	}
}

func TestInvalidArgumentsNameTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "other.json")
	if err := os.WriteFile(path, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	for expected, arguments := range map[string][]string{
		"usage:":          {"pie", "new=" + path},
		"has no label":    {"blocks", "a.json"},
		"is not a report": {"blocks", "new=" + path},
	} {
		if err := writeFigure(new(strings.Builder), arguments); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected it to contain %q", err, expected)
		}
	}
}
